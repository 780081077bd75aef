#!/bin/bash
# A stateful firewall forgets the connection to one node, and drops its packets. New connections work. Only the first
# read may wait for that node, and the node counts again within 10 s. Without the trigger, the firewall resets it.
# user: root
# packages: nftables
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach
for index in 1 2; do
  tgfsd --role node --name "n$index" --listen "127.0.0.1:700$index" --join 127.0.0.1:7000 --key-file key --detach
done
tgfs status --wait 10s > /dev/null
port=$(ss -Htn state established 'dport = :7001' | awk '{sub(/.*:/, "", $3); print $3}')
action='reject with tcp reset'
if ((trigger)); then action=drop; fi
nft "table ip firewall { chain inbound { type filter hook input priority 0
  tcp sport $port $action; }; }"
fault_time_ms=$(get_time_ms)
slow_read_count=0
until has_output '^complete: 2 ' || (($(get_time_ms) - fault_time_ms > 25000)); do
  start_time_ms=$(get_time_ms)
  run_tgfs read nodes/@all:filter=count/system/version
  (($(get_time_ms) - start_time_ms < 1000)) || slow_read_count=$((slow_read_count + 1))
  sleep 0.2
done
expect_at_most 'time in ms until a complete read' 10000 "$(($(get_time_ms) - fault_time_ms))"
expect_at_most 'reads that waited for the node' 1 "$slow_read_count"
