#!/bin/bash
# A rank that runs short commands with `ThreadPoolExecutor.map(subprocess.run, ...)` is not `hung`.
# packages: openmpi-bin python3-mpi4py
# timeout: 300
. "$CASE_COMMON"
trigger=1
head -c 2M /dev/urandom > input
cat > compress.py << 'END'
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from mpi4py import MPI

def run_command(command):
    return subprocess.run(command)

if MPI.COMM_WORLD.rank == 0:
    commands = [["sh", "-c", f"gzip < input > /dev/null; echo {index}"] for index in range(400)]
    with ThreadPoolExecutor(1) as pool:
        pool.map(subprocess.run if sys.argv[1] == "1" else run_command, commands)
MPI.COMM_WORLD.Barrier()
END
mpirun.openmpi -n 2 python3 compress.py $trigger > log &
launcher_pid=$!
wait_until has_lines 1 log
start_session
node_server_pid=$(get_daemon_pid login)
tgfs watch --after 4s &
watch_pid=$!
wait $launcher_pid
# The duration of the job depends on the load, so the time limit starts at its end.
has_watch_ended() { [[ ! -e /proc/$watch_pid ]]; }
poll_until 10 has_watch_ended || fail_case "the watch still runs 10 s after the end of the job"
wait $watch_pid || exit_status=$?
kill -0 "$node_server_pid"
expect_equal 'completed commands' 400 "$(wc -l < log)"
expect_status 0
