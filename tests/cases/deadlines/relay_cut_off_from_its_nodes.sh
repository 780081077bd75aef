#!/bin/bash
# A relay is cut off from its nodes' address, but still reaches the front end, which also reaches those nodes.
# Every read is complete. Without the trigger, the relay is cut off altogether.
# user: root
# packages: nftables
. "$CASE_COMMON"
trigger=1

unshare --net sleep 100 &
relay_host_pid=$!
wait_until grep -qx sleep "/proc/$relay_host_pid/comm"
on_relay_host=(nsenter "--net=/proc/$relay_host_pid/ns/net")
ip link add veth0 type veth peer name eth0 netns "$relay_host_pid"
ip -batch - <<< $'address add 10.0.0.1/24 dev veth0\naddress add 10.0.0.3/24 dev veth0\nlink set veth0 up'
"${on_relay_host[@]}" ip -batch - <<< $'address add 10.0.0.2/24 dev eth0\nlink set eth0 up\nlink set lo up'

(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
join_options=(--join 10.0.0.1:7000 --key-file key --detach)
tgfsd --role front_end --listen 10.0.0.1:7000 --key-file key --detach
"${on_relay_host[@]}" tgfsd --role relay --name relay "${join_options[@]}"
tgfsd --role node --name n1 --parent relay --listen 10.0.0.3 "${join_options[@]}"
tgfsd --role node --name n2 --parent relay --listen 10.0.0.3 "${join_options[@]}"
tgfs status --wait 10s > /dev/null

unreachable_addresses=10.0.0.0/24
((!trigger)) || unreachable_addresses=10.0.0.3
nft "table ip firewall { chain inbound { type filter hook input priority 0
  ip saddr 10.0.0.2 ip daddr $unreachable_addresses drop; }; }"
failure_count=0
for _ in {1..20}; do
  sleep 0.5
  run_tgfs read nodes/@all:filter=count/system/version
  has_output '^complete' || failure_count=$((failure_count + 1))
done
expect_equal 'results that are not complete, of 20 reads' 0 "$failure_count"
