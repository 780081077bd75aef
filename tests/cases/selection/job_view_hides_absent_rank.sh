#!/bin/bash
# A view of a job with `graft` or `prune` names an exited rank as missing, but not a pruned one. With trigger=0 the
# views use `extend`, and prune a file of each rank.
trigger=1
. "$CASE_COMMON"
mkdir logs
operation=extend pattern='*/registers'
if ((trigger)); then operation=graft pattern=0; fi
cat > views.toml << END
[[views.debug]]
subtree = "jobs/sim"

[[views.debug]]
subtree = "files/logs"
$operation = "logs"

[views.workers]
subtree = "jobs/sim"
prune = "$pattern"
END
start_session --simulate 2 --export logs=logs --views views.toml
run_tgfs write jobs/sim/@5/ctl kill
expect_status 0
complete_views=()
for view in debug workers; do
  run_tgfs read "views/$view/@all:filter=count:quorum=100%/stack"
  if ((exit_status == 0)); then complete_views+=("$view"); else expect_output 'missing.members: .*5'; fi
  reject_output 'missing.members: 0'
done
expect_equal 'views that are complete without rank 5' '' "${complete_views[*]}"
