#!/bin/bash
# A healthy member is `ok` in an operation that has time to wait for it. 0.3.0 waited for 3 s. One node's packets are
# dropped for 1.6 s. A read with `timeout=30s` gives it up after 1 s.
# user: root
# packages: nftables
. "$CASE_COMMON"
trigger=1

start_session --simulate 4
address=$(get_daemon_field sim3 address)
nft "table ip cut { chain inbound { type filter hook input priority 0
  ip daddr ${address%:*} th dport ${address#*:} drop; }; }"
{ sleep "$( ((trigger)) && echo 1.6 || echo 0.3)"; nft delete table ip cut; } &
run_tgfs read jobs/sim/@all:timeout=30s:filter=count/status
expect_output '^complete'
