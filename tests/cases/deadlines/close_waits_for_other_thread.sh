#!/bin/bash
# Two threads share a session, and one reads a hung export with a timeout of 4 s. The other's `with` block around a read
# with a timeout of 300 ms, which is what `Session.read` runs, ends within 2.5 s. With trigger=0 the export is healthy.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote local
echo data > storage/data
: > local/log
bindfs -f storage remote &
file_server_pid=$!
wait_until mountpoint -q remote
start_session --simulate 1 --export remote=remote --export local=local:rw
cat > client.py << 'END'
import os, signal, sys, threading, time, tgfs
trigger, file_server_pid, node_pid = map(int, sys.argv[1:])
session = tgfs.Session()
slow_group = session.open("nodes/@all/files/remote/data", timeout="4s")
if trigger:
    os.kill(file_server_pid, signal.SIGSTOP)
    time.sleep(1.2)
END
cat >> client.py << 'END'
try:
    with session.open("nodes/@all/files/local/log", timeout="300ms") as group:
        threading.Thread(target=slow_group.read).start()
        time.sleep(0.1)
        start_time = time.monotonic()
        group.read()
except OSError as error:
    print(error)
print("in time:", time.monotonic() - start_time < 2.5)
END
run_command python3 client.py "$trigger" "$file_server_pid" 0
expect_output '^in time: True'
