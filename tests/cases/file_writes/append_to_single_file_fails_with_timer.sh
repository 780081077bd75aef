#!/bin/bash
# A timer's signal arrives during the fstat and the lseek with which Python opens a single file on the mount for
# appending. Both succeed. With trigger=0 there is no signal.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo line > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
run_command python3 - "$trigger" "$(get_daemon_pid sim0)" << 'END'
import os, signal, sys, threading
trigger, node_pid = map(int, sys.argv[1:])
descriptor = os.open("mnt/nodes/sim0/files/data/log", os.O_WRONLY | os.O_APPEND)
os.kill(node_pid, signal.SIGSTOP)
threading.Timer(0.2, os.kill, (node_pid, signal.SIGCONT)).start()
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.01 * trigger, 0.01)
try:
    print("sizes:", os.lseek(descriptor, 0, os.SEEK_END), os.fstat(descriptor).st_size)
finally:
    signal.setitimer(signal.ITIMER_REAL, 0)
END
expect_output '^sizes: 5 5$'
