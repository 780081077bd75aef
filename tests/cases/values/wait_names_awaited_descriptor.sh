#!/bin/bash
# `wait` describes the descriptor that blocks: of a `connect` to a full local backlog, a `splice` from a file into a
# full pipe, a `select` for exceptional conditions, and of each of two threads that wait for file locks.
# With trigger=0 each rank waits in the plain form of its call.
. "$CASE_COMMON"
trigger=1
cat > rank.py << 'END'
import fcntl, os, select, socket, sys, threading

mode, is_triggered = sys.argv[1], sys.argv[2] == "1"
read_end, write_end = os.pipe()
if mode == "connect":
    listener = socket.create_server(("127.0.0.1", 7000), backlog=0)
    connections = [socket.create_connection(("127.0.0.1", 7000)) for _ in range(3 if is_triggered else 1)]
    connections[0].recv(1)
elif mode == "splice":
    source = os.open(sys.executable, os.O_RDONLY)
    while True:
        os.splice(source, write_end, 65536) if is_triggered else os.write(write_end, bytes(65536))
elif mode == "select":
    select.select([] if is_triggered else [read_end], [], [read_end])
else:
    files = [open(name, "w") for name in ("first.lock", "second.lock")]
    threading.Thread(target=fcntl.flock, args=(files[0], fcntl.LOCK_EX)).start()
    fcntl.flock(files[1 if is_triggered else 0], fcntl.LOCK_EX)
END
flock first.lock sleep 600 &
flock second.lock sleep 600 &
wait_until_idle
for job_name in connect splice select lock; do start_job 1 python3 rank.py $job_name $trigger; done
wait_until_idle
start_session
run_tgfs read jobs/connect/0/wait
expect_output 'waits_for: socket'
reject_output 'other host'
run_tgfs read jobs/splice/0/wait
expect_output 'waits_for: pipe'
run_tgfs read jobs/select/0/wait
expect_output 'waits_for: pipe'
run_tgfs read jobs/lock/0/wait
expect_equal 'threads with a peer' 2 "$(grep -c 'peer: other process' <<< "$output")"
