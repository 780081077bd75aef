#!/bin/bash
# A firewall drops the packets of the connection to one node, as after the loss of its state, but admits new ones.
# The front end replaces the connection, so a read with timeout=10s is complete.
# user: root
# packages: nftables
. "$CASE_COMMON"
trigger=1
start_session --simulate 4
address=$(get_daemon_field sim0 address)
source_port=$(ss -Htn state established dst "$address" | awk '{sub(/.*:/, "", $3); print $3}')
((!trigger)) || nft "table ip firewall { chain inbound { type filter hook input priority 0
  tcp sport $source_port tcp dport ${address##*:} drop; }; }"
run_tgfs read jobs/sim/@all:filter=count:timeout=10s/status
expect_output '^complete'
