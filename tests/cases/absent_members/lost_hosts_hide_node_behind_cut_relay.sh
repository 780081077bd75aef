#!/bin/bash
# A relay that is cut off from a node costs no member, also beside a partition. The hosts of 96 nodes are lost, and the
# relays cannot reach sim127, which the front end can. sim127 is absent for seconds.
# user: root
# packages: nftables
. "$CASE_COMMON"
trigger=1

unshare --net sleep 100 &
wait_until grep -qx sleep "/proc/$!/comm"
on_relay_host=(nsenter "--net=/proc/$!/ns/net")
ip link add veth0 type veth peer name eth0 netns "$!"
ip -batch - <<< $'address add 10.0.0.1/24 dev veth0\nlink set veth0 up'
"${on_relay_host[@]}" ip -batch - <<< $'address add 10.0.0.2/24 dev eth0\nlink set eth0 up\nlink set lo up'
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
simulation=(tgfsd --role simulation --simulate 128 --ranks-per-node 1 --join 10.0.0.1:7000 --key-file key --detach)
tgfsd --role front_end --listen 10.0.0.1:7000 --key-file key --detach
"${on_relay_host[@]}" "${simulation[@]}" --daemons 'relay[0-3]'
"${simulation[@]}" --daemons 'sim[0-127]'
tgfs status --wait 20s > /dev/null

# Usage: list_ports FIRST_NODE LAST_NODE
list_ports() {
  tgfs topology --format json | python3 -c 'import json, sys
names = {f"sim{index}" for index in range(int(sys.argv[1]), int(sys.argv[2]) + 1)}
print(",".join(daemon["address"].split(":")[1] for daemon in json.load(sys.stdin) if daemon["name"] in names))' "$@"
}
port=$(list_ports 127 127)
nft "table ip firewall { chain inbound { type filter hook input priority 0
  ip daddr 10.0.0.1 th dport { $(list_ports 0 $((trigger ? 95 : 3))) } drop; }; }"
tgfs read jobs/sim/@all:timeout=300ms:filter=count/status > /dev/null &
sleep 0.2
nft add rule ip firewall inbound ip saddr 10.0.0.2 th dport "$port" drop
absence_count=0
for _ in {1..16}; do
  run_tgfs read jobs/sim/@all:filter=max:field=rank/status
  has_output '^missing_members: 0-(3|95)$' || absence_count=$((absence_count + 1))
  sleep 0.5
done
expect_equal 'results without sim127, of 16' 0 "$absence_count"
