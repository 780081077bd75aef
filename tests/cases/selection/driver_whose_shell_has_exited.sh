#!/bin/bash
# Python drivers wait for their solvers. The ranks are ambiguous also after the exit of the shell that started them, so a `stop`
# cannot be complete while the solvers run on. With trigger=0 the shell remains.
. "$CASE_COMMON"
trigger=1
compile_c solver <<< 'int main(void) { write(1, "ready\n", 6); for (;;) pause(); }'
echo 'import subprocess; subprocess.run("./solver")' > driver.py
if ((trigger)); then (start_job 2 python3 driver.py > ready); else start_job 2 python3 driver.py > ready; fi
wait_until has_lines 2 ready
start_session
run_tgfs read jobs/job/@all/cmdline
expect_output 'rank 0 is ambiguous.*rank 1 is ambiguous'
