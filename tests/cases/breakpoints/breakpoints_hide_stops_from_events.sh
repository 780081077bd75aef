#!/bin/bash
# A rank has a breakpoint that it never reaches, as under `watch --crash`. Another program stops it ten times for 190
# ms. Such stops are polled every 100 ms, so `events` must have them, and otherwise proves that none happened.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
start_job 1 sleep 600
start_session
if ((trigger)); then run_tgfs write jobs/job/0/ctl break @crash; fi
tgfs events job > events.log &
wait_until has_monitored_ranks 1
for attempt in {1..10}; do kill -STOP "${rank_pids[0]}"; sleep 0.19; kill -CONT "${rank_pids[0]}"; sleep 0.4; done
stop_count=$(grep -c stopped events.log || true)
((stop_count >= 8)) || fail_case "expected 10 events \`stopped\`, got $stop_count"
