#!/bin/bash
# The user is a few threads below `ulimit -u`, as on a login node. `tgfs up` starts the session or fails, and no daemon
# aborts.
# user: root
# timeout: 240
. "$CASE_COMMON"
trigger=1
# RLIMIT_NPROC counts a UID's threads on the whole machine, so the case uses one that has no other process.
user_id=$((200000 + RANDOM))
if ((trigger)); then limits=(9 12); else limits=(200); fi
for limit in "${limits[@]}"; do
  as_user=(setpriv --reuid=$user_id --regid=$user_id --clear-groups prlimit --nproc="$limit")
  run_tgfs up
  grep -h -A1 'terminate called' session/logs/* || true
  expect_status '[013]'
  expect_equal 'aborts in the logs' '' "$(grep -hs 'terminate called' session/logs/* || true)"
  as_user=("${as_user[@]:0:4}")
  run_tgfs down
done
