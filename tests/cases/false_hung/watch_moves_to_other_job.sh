#!/bin/bash
# Without JOB, `tgfs watch` watches the job with the most ranks, and exits with status 0 when that job ends. It
# does not go on to the user's idle job of one rank and exit with status 5. With trigger=0 there is no second job.
. "$CASE_COMMON"
trigger=1
start_job 2 python3 -c 'import time
value = 0.3
while time.process_time() < 3:
    value = 3.9 * value * (1 - value)'
if ((trigger)); then start_process PMI_JOBID=other PMI_RANK=0 PMI_SIZE=1 python3 -c 'import signal; signal.pause()'; fi
start_session
run_tgfs watch --after 2s --exit-on stalled
expect_status 0
