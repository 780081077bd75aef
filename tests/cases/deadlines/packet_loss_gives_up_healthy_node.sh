#!/bin/bash
# The network drops 15% of all packets, at random. A read with timeout=30s must be complete, or wait at least 4 s.
# user: root
# packages: nftables
. "$CASE_COMMON"
trigger=1
start_session --simulate 64 --fan-out 8 --ranks-per-node 2
nft "table ip firewall { chain inbound { type filter hook input priority 0
  numgen random mod 100 < $((trigger ? 15 : 1)) drop; }; }"
for ((deadline = SECONDS + 12; SECONDS < deadline; )); do
  start_time_ms=$(get_time_ms)
  run_tgfs read jobs/sim/@all:filter=count:timeout=30s/status
  (($(get_time_ms) - start_time_ms >= 4000)) || expect_output '^complete'
done
