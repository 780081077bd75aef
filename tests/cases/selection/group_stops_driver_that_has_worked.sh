#!/bin/bash
# A Python driver prepares its input for 2.5 s of CPU time, and then runs `solver`. A group that was selected before that
# does not report a complete `stop` while `solver` runs on. With trigger=0 the preparation takes 0.1 s.
# user: root
. "$CASE_COMMON"
trigger=1
cpu_seconds=0.1
((!trigger)) || cpu_seconds=2.5
compile_c solver <<< 'int main(void) { creat("solver_is_ready", 0644); for (;;) pause(); }'
cat > driver.py << 'END'
import os, subprocess, sys, time
while time.process_time() < float(sys.argv[1]): pass
open("driver_is_ready", "w").close()
while not os.path.exists("should_start"): time.sleep(0.02)
subprocess.run(["./solver"])
END
start_job 1 python3 driver.py "$cpu_seconds"
wait_until has_files 1 driver_is_ready
start_mounted_session
mkdir mnt/groups/run
echo jobs/job/@all > mnt/groups/run/select
touch should_start
wait_until has_files 1 solver_is_ready
run_tgfs write groups/run/@all/ctl stop
((exit_status != 0)) || expect_equal "state of solver after <$output>" T "$(get_states "$(pgrep -P "${rank_pids[0]}")")"
