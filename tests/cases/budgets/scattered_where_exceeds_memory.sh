#!/bin/bash
# 32 clients select scattered ranks of a job of 512,000 with `where`, each with its own bound. Each call may succeed or
# fail with ENOMEM, but the front end stays below 256 MiB. With trigger=0 the clients select as many consecutive ranks.
# exclusive: yes
trigger=1
. "$CASE_COMMON"
start_session --simulate 512 --ranks-per-node 1000
front_end_pid=$(get_daemon_pid front_end)
client_pids=()
for index in {1..32}; do
  where="rank>$((256000 + index))"
  if ((trigger)); then where="rss_kb>$((2000000 + index))"; fi
  tgfs read "jobs/sim/@all:where=$where:filter=count:timeout=60s/status" > /dev/null 2>&1 &
  client_pids+=($!)
done
wait "${client_pids[@]}" || true
expect_at_most 'peak memory of the front end in MiB' 256 "$(get_memory_mib "$front_end_pid" VmHWM)"
run_tgfs read "jobs/sim/@all:where=$where:filter=count:timeout=60s/status"
expect_status 0
