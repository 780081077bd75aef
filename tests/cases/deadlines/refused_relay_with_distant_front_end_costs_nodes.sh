#!/bin/bash
# A firewall rejects a relay's connections to its nodes. The front end reaches them with a round trip of 120 ms, so
# every read is complete. With trigger=0 the round trip is 2 ms.
# user: root
# packages: nftables
trigger=1
. "$CASE_COMMON"
delay_seconds=0.001
if ((trigger)); then delay_seconds=0.06; fi
start_remote_host "$delay_seconds" 100000000
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --listen 10.0.0.1:7000 --key-file key --detach
start_daemon() { "${on_host[@]}" tgfsd --join 10.0.0.1:7000 --key-file key --detach "$@"; }
start_daemon --role relay --name relay --listen 10.0.0.2:7001
for index in 1 2; do start_daemon --role node --name "n$index" --parent relay --listen "10.0.0.2:710$index"; done
start_daemon --role node --name n3 --parent relay --listen 10.0.0.2:7103
tgfs status --wait 20s > /dev/null
"${on_host[@]}" nft -f - << 'END'
table ip firewall {
  chain inbound {
    type filter hook input priority 0
    ip saddr != 10.0.0.1 tcp dport 7101-7102 reject with tcp reset
  }
}
END
for _ in 1 2 3 4; do
  run_tgfs read nodes/@all:filter=count/system/loadavg
  expect_output '^complete: 3 of 3'
done
