#!/bin/bash
# While the node is paused, SEEK_END of an open exported file gives its size or fails. So a write at that offset
# overwrites nothing that the node appended before the pause.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'first line' > export/log
start_mounted_session --simulate 2 --export "data=$PWD/export:rw"
run_command python3 - "$(get_daemon_pid sim0)" $trigger << 'END'
import os, signal, sys, time
node_server_pid = int(sys.argv[1])
descriptor = os.open("mnt/nodes/sim0/files/data/log", os.O_RDWR)
with open("export/log", "a") as log: log.write("line of the job\n")
time.sleep(0.5)
if sys.argv[2] == "1": os.kill(node_server_pid, signal.SIGSTOP)
try: print("size:", os.lseek(descriptor, 0, os.SEEK_END))
except OSError as error: sys.exit(print(error))  # An error is correct too.
finally: os.kill(node_server_pid, signal.SIGCONT)
time.sleep(4)
os.write(descriptor, b"note\n")
END
grep -qx 'line of the job' export/log || fail_case "$output; content: $(paste -sd'|' export/log)"
