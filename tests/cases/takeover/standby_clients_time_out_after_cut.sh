#!/bin/bash
# Within seconds of a partition's end, clients are served again. The standby's host drops its packets for 7.5 s. Its
# clients then wait for TCP's retransmission timer, for over 4 s.
# user: root
# packages: nftables procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}"
start_standby

if ((trigger)); then
  for host in primary standby; do
    ./on_$host nft 'table ip cut { chain inbound { type filter hook input priority 0; ip saddr 10.0.0.1-10.0.0.2 drop; }; }'
  done
  sleep 7.5
  for host in primary standby; do ./on_$host nft delete table ip cut; done
fi
start_time=$(get_time_ms)
wait_until ./on_standby tgfs read jobs/sim/@all:timeout=200ms:filter=count/status
expect_at_most 'ms from the end of the partition to the first result' 3500 $(($(get_time_ms) - start_time))
