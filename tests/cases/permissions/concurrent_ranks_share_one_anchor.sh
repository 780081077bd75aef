#!/bin/bash
# Concurrent ranks share one anchor.
# user: root
# packages: procps
. "$CASE_COMMON"
use_unprivileged_user
use_mock_yama
for _ in {1..5}; do
  rank_pids=()
  start_job 64 tgfs allow-tracing sleep 600
  for pid in "${rank_pids[@]}"; do wait_until grep -qx sleep "/proc/$pid/comm"; done
  expect_equal anchors 1 "$(pgrep -r S,R -cx tgfs-anchor || true)"
  kill "${rank_pids[@]}"
  has_no_anchor() { ! pgrep -r S,R -x tgfs-anchor; }
  wait_until has_no_anchor
done
