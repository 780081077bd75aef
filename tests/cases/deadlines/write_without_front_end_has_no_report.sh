#!/bin/bash
# The front end dies during a library write. The call gives a report that names its members. With trigger=0 the front end
# survives.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_session --simulate 1
run_command python3 - $trigger "$(get_daemon_pid front_end)" << 'END'
import os, signal, sys, tgfs, threading
trigger, front_end_pid = map(int, sys.argv[1:])
group = tgfs.Session().open("jobs/sim/@0-3/ctl", os.O_RDWR, timeout="30s")
os.kill(front_end_pid, signal.SIGSTOP)
while ") T" not in open(f"/proc/{front_end_pid}/stat").read(): pass
threading.Timer(0.2, os.kill, (front_end_pid, signal.SIGKILL if trigger else signal.SIGCONT)).start()
try:
    print(group.write("stop"))
except OSError as error:
    print(error.strerror)
END
expect_status 0
expect_output '(ok|unknown).{1,20}[^@]0-3'
