#!/bin/bash
# The session sends SIGTSTP to a Python rank, whose handler saves a checkpoint for 1.5 s and then stops the process.
# `tgfs down` resumes it, as with a handler in C. With trigger=0 the handler stops the process at once.
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import os, signal, sys, time
def save_checkpoint_and_stop(number, frame):
    time.sleep(1.5 * int(sys.argv[1]))
    os.kill(os.getpid(), signal.SIGSTOP)
signal.signal(signal.SIGTSTP, save_checkpoint_and_stop)
open("ready", "w").close()
while True: time.sleep(600)
END
start_job 1 python3 train.py "$trigger"
wait_until has_files 1 ready
start_session
run_tgfs write jobs/job/@all/ctl signal TSTP
expect_status 0
wait_until has_states T "${rank_pids[0]}"
run_tgfs down
expect_status 0
has_states '[RS]' "${rank_pids[0]}" || fail_case 'the rank is still stopped after tgfs down'
