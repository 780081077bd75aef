#!/bin/bash
# Only the relays' host loses packets. The node servers have a lossless path to the front end, so each read is complete
# (D5, D6). trigger=0 loses no packet.
# user: root
# packages: iproute2 nftables
. "$CASE_COMMON"
trigger=1
loss_percent=20
PATH=$PATH:/usr/sbin
(umask 077; printf '%064d\n' 7 > key)
unshare --net sh -c 'touch has_namespace; exec sleep 600' &
host_pid=$!
wait_until test -e has_namespace
run_on_relay_host() { nsenter --net="/proc/$host_pid/ns/net" "$@"; }
ip link add veth0 type veth peer name veth0 netns $host_pid
ip address add 10.87.0.1/24 dev veth0
ip link set veth0 up
run_on_relay_host sh -c 'ip link set lo up; ip address add 10.87.0.2/24 dev veth0; ip link set veth0 up'
cat > workload.json << 'END'
{"node_count": 128, "jobs": [{"name": "job", "rank_count": 128, "placement": "block",
  "stacks": [{"ranks": "0-127", "frames": ["main"]}]}]}
END
start_session --front-end-only --key-file key --listen 10.87.0.1:7000
options=(--role simulation --workload workload.json --key-file key --join 10.87.0.1:7000 --fan-out 32)
run_on_relay_host tgfsd "${options[@]}" --daemons 'relay[0-3]' > relays.log 2>&1 &
wait_until grep -q ready relays.log
tgfsd "${options[@]}" --daemons 'sim[0-127]' > nodes.log 2>&1 &
wait_until grep -q ready nodes.log
tgfs status --wait 20s > /dev/null
run_tgfs read jobs/job/@all/stack
expect_status 0
cat > rules << END
table ip loss {
  chain inbound {
    type filter hook input priority 0
    iifname veth0 numgen random mod 100 < $loss_percent drop
  }
}
END
((!trigger)) || { nft -f rules; run_on_relay_host nft -f rules; }
end_ms=$(($(get_time_ms) + 8000))
while start_ms=$(get_time_ms); ((start_ms < end_ms)); do
  output=$(tgfs read jobs/job/@all/stack 2>&1) ||
    fail_case "a read returned after $(($(get_time_ms) - start_ms)) ms of its 5 s timeout: $output"
done
