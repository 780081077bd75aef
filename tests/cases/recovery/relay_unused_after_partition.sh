#!/bin/bash
# A relay is cut off from its nodes until the plan has moved them. They return to it after its restart.
# user: root
# packages: nftables
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
join_options=(--join 127.0.0.1:7000 --key-file key --detach)
tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --fan-out 2 --detach
for index in 1 2; do
  tgfsd --role relay --name "relay$index" --listen "127.0.1.$index" "${join_options[@]}"
  for name in a b; do tgfsd --role node --name "$name$index" --parent "relay$index" --listen "127.0.2.$index" "${join_options[@]}"; done
done
tgfs status --wait 10s > /dev/null
has_parent() { [[ $(get_daemon_field a1 parent) == "$1" ]]; }
if ((trigger)); then
  nft "table ip firewall { chain inbound { type filter hook input priority 0
    ip saddr 127.0.1.1 ip daddr 127.0.2.1 drop; }; }"
  poll_until 20 has_parent relay2 || true
  nft delete table ip firewall
fi
kill_daemon relay1
tgfsd --role relay --name relay1 --listen 127.0.1.1 "${join_options[@]}"
tgfs status --wait 10s > /dev/null
poll_until 3 has_parent relay1 || true
run_tgfs topology
expect_equal 'parent of a1' relay1 "$(get_daemon_field a1 parent)"
