#!/bin/bash
# shellcheck disable=SC2053
# The owner shares the job torch-head-29500. It ends, and the owner starts torch-head-29500.private, with its own
# --rdzv-id. A credential allows only its job, or a later one of the same name. The guest's listing hides the new job,
# but the old name is now its alias, so the guest reads its environment and can stop it. With trigger=0 the new job has
# another port.
trigger=1
. "$CASE_COMMON"
# Usage: start_training [NAME=VALUE...]
start_training() { start_process MASTER_ADDR=head RANK=0 WORLD_SIZE=1 "$@" python3 -c 'import time; time.sleep(600)'; }
has_job() { [[ $(tgfs ls jobs) == $1 ]]; }
start_session
start_training MASTER_PORT=29500
wait_until has_job torch-head-29500
run_tgfs share --job torch-head-29500 --expires 1h --allow environment -o guest.tgfs
expect_status 0
kill "${rank_pids[0]}"
start_training MASTER_PORT=$((trigger ? 29500 : 29501)) TORCHELASTIC_RUN_ID=private TOKEN=of_other_job
wait_until has_job '*.private'
run_tgfs --connect guest.tgfs ls jobs
run_tgfs --connect guest.tgfs read jobs/torch-head-29500/@all:field=TOKEN/environment
reject_output of_other_job
