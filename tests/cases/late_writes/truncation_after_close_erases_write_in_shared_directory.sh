#!/bin/bash
# Two nodes share a directory. A program empties GROUP with an open and a close, and then writes the file through sim0.
# The node server of sim1 is paused for 6 s. Its truncation must not erase the later, confirmed write. With trigger=0 it
# is not paused.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir shared
echo old > shared/state
start_mounted_session --simulate 2 --export "data=$PWD/shared:rw"
run_command python3 - "$(get_daemon_pid sim1)" $trigger << 'END'
import os, signal, sys, threading, time
node_pid, trigger = map(int, sys.argv[1:])
descriptor = os.open("mnt/nodes/@all/files/data/state", os.O_WRONLY | os.O_TRUNC)
if trigger:
    os.kill(node_pid, signal.SIGSTOP)
    threading.Timer(6, os.kill, (node_pid, signal.SIGCONT)).start()
os.close(descriptor)
time.sleep(0.1)
with open("mnt/nodes/sim0/files/data/state", "w") as file:
    file.write("new state\n")
    file.flush()
    os.fsync(file.fileno())
END
expect_status 0
sleep 2
expect_equal content 'new state' "$(< shared/state)"
