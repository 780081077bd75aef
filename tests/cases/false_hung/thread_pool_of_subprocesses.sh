#!/bin/bash
# Rank 0 of an mpi4py job runs many short, CPU-bound commands with `ThreadPoolExecutor.map(subprocess.run, ...)`, while
# rank 1 waits in a barrier. A command completes about every 50 ms and the job ends by itself, so the verdict is not
# `hung` and `tgfs watch` does not exit with status 4. With trigger=0 the pool calls `subprocess.run` through a function
# of the script.
# packages: openmpi-bin python3-mpi4py
# expected_failure: strict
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
run_tgfs watch --after 4s
echo "completed commands when the watch ended: $(wc -l < log)"
wait $launcher_pid
expect_equal 'completed commands' 400 "$(wc -l < log)"
expect_status 0
