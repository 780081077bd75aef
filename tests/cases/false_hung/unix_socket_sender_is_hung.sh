#!/bin/bash
# A rank sends 600 KB/s through a Unix socket until its reader closes it. It moves data, so the job is not `hung`.
# With trigger=0 it calls `write` instead of `send`.
. "$CASE_COMMON"
trigger=1
python3 - << 'END' &
import socket
listener = socket.socket(socket.AF_UNIX)
listener.bind("socket")
listener.listen()
open("listening", "w").close()
connection = listener.accept()[0]
open("ready", "w").close()
for _ in range(1800):
    connection.recv(30000)
END
cat > rank.py << 'END'
import os, socket, sys, time
connection = socket.socket(socket.AF_UNIX)
connection.connect("socket")
block = bytes(30000)
while connection.send(block) if sys.argv[1] == "1" else os.write(connection.fileno(), block):
    time.sleep(0.05)
END
wait_until test -e listening
start_job 1 python3 rank.py "$trigger"
wait_until test -e ready
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
