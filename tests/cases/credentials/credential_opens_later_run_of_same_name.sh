#!/bin/bash
# The owner shares a PyTorch job. Its torchrun restarts the rank, which the guest still reads. The next torchrun at that
# address has the same name, but the guest reads nothing of it. With trigger=0 there is no second torchrun.
. "$CASE_COMMON"
trigger=1
cat > torchrun << 'END'
import os, subprocess, sys
for attempt in range(2):
    variables = dict(os.environ, MASTER_ADDR="head", MASTER_PORT="29500", WORLD_SIZE="1", RANK="0", LOCAL_RANK="0",
                     TORCHELASTIC_RUN_ID="none", TORCHELASTIC_RESTART_COUNT=str(attempt), TOKEN=f"{sys.argv[1]}{attempt}")
    subprocess.run([sys.executable, "-c", "import time; time.sleep(600)"], env=variables)
END
job=torch-head-29500
has_token() { [[ $(tgfs "${@:2}" read "jobs/$job/@all:field=TOKEN/environment" 2>&1) == *$1* ]]; }
kill_rank() { tgfs write "jobs/$job/@all/ctl" kill; }
start_session
start_process python3 torchrun shared
wait_until has_token shared0
run_tgfs share --job "$job" --expires 1h --allow environment -o guest.tgfs
expect_status 0
sleep 0.1
kill_rank
wait_until has_token shared1
has_token shared1 --connect guest.tgfs || fail_case "expected the guest to read the restarted rank"
((trigger)) || exit 0
kill_rank
start_process python3 torchrun private
wait_until has_token private0
for path in "jobs/$job/@all" "jobs/$job/0" "./nodes//@all/jobs/$job/0"; do
  run_tgfs --connect guest.tgfs read "$path/environment"
  expect_status 1
  reject_output 'private|=[0-9]{13}'
done
