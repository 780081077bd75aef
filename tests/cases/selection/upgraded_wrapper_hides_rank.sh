#!/bin/bash
# The program of a shell script stays the rank after a package upgrade has replaced bash and tee.
. "$CASE_COMMON"
trigger=1
compile_c solver <<< 'int main(void) { pause(); }'
mkdir bin
cp /bin/bash /usr/bin/tee bin/
echo './solver | bin/tee log' > run.sh
start_job 1 bin/bash run.sh
wait_until pgrep -x solver
wait_until_idle
if ((trigger)); then install /bin/bash /usr/bin/tee bin/; fi
start_session
run_tgfs read jobs/job/0/status
expect_output "^pid: $(pgrep -x solver)$"
