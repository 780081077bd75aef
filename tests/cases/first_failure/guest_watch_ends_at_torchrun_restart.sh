#!/bin/bash
# A guest watches a PyTorch job, and torchrun restarts the ranks, as after a change of its nodes. `watch` follows the
# restart, or exits with 1 because it cannot read the launcher; 0 means that the job has ended. The guest's `watch`
# exits with 0 while the job goes on. With trigger=0 the owner watches.
trigger=1
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
cat > torchrun << 'END'
import os, subprocess, sys, time
for attempt in range(2):
    variables = dict(os.environ, MASTER_ADDR="login", MASTER_PORT="29500", WORLD_SIZE="2", TORCHELASTIC_RUN_ID="none",
                     TORCHELASTIC_RESTART_COUNT=str(attempt))
    ranks = [subprocess.Popen([sys.executable, "-c", "import time\nwhile True: time.sleep(0.1)"],
                              env=dict(variables, RANK=str(rank), LOCAL_RANK=str(rank))) for rank in range(2)]
    while attempt > 0 or not os.path.exists("restart"):
        time.sleep(0.1)
    for rank in ranks:
        rank.terminate()
        rank.wait()
    time.sleep(5)
END
start_process python3 torchrun train.py
start_session
job=torch-login-29500
has_job() { [[ $(tgfs ls "jobs/$job" 2> /dev/null | xargs) == '0 1' ]]; }
wait_until has_job
run_tgfs share --job "$job" --expires 1h -o guest.tgfs
expect_status 0
options=()
if ((trigger)); then options=(--connect guest.tgfs); fi
(status=0; tgfs "${options[@]}" watch "$job" --after 1m || status=$?; echo "$status" > watch_status) &
wait_until has_monitored_ranks 2
touch restart
sleep 20
has_job || fail_case "setup: the job has not restarted"
[[ ! -e watch_status || $(< watch_status) == 1 ]] ||
  fail_case "expected a running watch or exit status 1 while the job runs, got exit status $(< watch_status)"
