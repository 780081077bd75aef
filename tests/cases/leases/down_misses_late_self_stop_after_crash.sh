#!/bin/bash
# The session sends SIGTSTP to a Python rank, whose handler stops the process after 2 s. The node server crashes meanwhile.
# `tgfs down` resumes the rank. With trigger=0 the node server does not crash.
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import os, signal, sys, time
def save_checkpoint_and_stop(number, frame):
    time.sleep(1.5 * int(sys.argv[1]))
    open("saved", "w").close()
    time.sleep(0.5)
    os.kill(os.getpid(), signal.SIGSTOP)
signal.signal(signal.SIGTSTP, save_checkpoint_and_stop)
open("ready", "w").close()
while True: time.sleep(600)
END
start_job 1 python3 train.py 1
wait_until has_files 1 ready
start_session
run_tgfs write jobs/job/@all/ctl signal TSTP
expect_status 0
wait_until has_files 1 saved
((!trigger)) || kill_daemon login
wait_until has_states T "${rank_pids[0]}"
run_tgfs down
has_states '[RS]' "${rank_pids[0]}" || fail_case 'the rank is still stopped after tgfs down'
