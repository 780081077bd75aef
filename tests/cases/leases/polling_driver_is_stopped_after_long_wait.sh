#!/bin/bash
# A Python driver starts the solver, waits up to 120 s for a first message, and then polls the solver every second with the same
# `select`. A `stop` during the polling stops the solver or is not complete. With trigger=0 the first timeout is 1 s too.
. "$CASE_COMMON"
trigger=1
compile_c solver <<< 'int main(void) { for (;;) pause(); }'
cat > driver.py << 'END'
import os, select, subprocess, sys, time
time.sleep(1.5)
descriptor, timeout = os.open("input", os.O_RDWR), int(sys.argv[1])
solver = subprocess.Popen(["./solver"])
while solver.poll() is None:
    if select.select([descriptor], [], [], timeout)[0]:
        os.read(descriptor, 1)
    timeout = 1
    print("polled", flush=True)
END
mkfifo input
start_job 1 python3 driver.py $((trigger ? 120 : 1)) > polls
wait_until pgrep -x solver
wait_until_idle
start_session
run_tgfs read jobs/job/@all/status
echo > input
wait_until has_lines 4 polls
run_tgfs write jobs/job/@all/ctl stop
((exit_status != 0)) || expect_equal "state of the solver after <$output>" T "$(get_states "$(pgrep -x solver)")"
