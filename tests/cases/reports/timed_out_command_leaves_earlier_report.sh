#!/bin/bash
# `tgfs write ... stop` reaches the ranks, and then the front end is paused until the supervisor replaces it. The
# command times out with `unknown`. Each write that was sent has a report in `results/`, and `results/last` is that of
# the caller's latest write. The `stop` took effect, but has no report there: `results/last` is the `complete` report of
# the earlier `resume`. With trigger=0 the timeout outlasts the replacement.
trigger=1
. "$CASE_COMMON"
cat > workload.json << 'END'
{"node_count": 2, "jobs": [{"name": "job", "rank_count": 4, "placement": "block",
  "stacks": [{"ranks": "0-3", "frames": ["main"]}], "delays": [{"ranks": "3", "delay_ms": 700}]}]}
END
start_session --workload workload.json
front_end_pid=$(get_daemon_pid front_end)
run_tgfs write jobs/job/@0:format=json/ctl resume
expect_status 0
earlier_report=$output
timeout=20s
if ((trigger)); then timeout=1200ms; fi
(sleep 0.4; kill -STOP "$front_end_pid") &
run_tgfs write "jobs/job/@all:timeout=$timeout/ctl" stop
expect_status '[03]'
sleep 3
run_tgfs status --wait 20s > /dev/null
run_tgfs read jobs/job/@all:field=state/status
expect_output stopped
run_tgfs ls results
run_tgfs read results/last
[[ $output != "$earlier_report" ]] || fail_case "expected the report of the stop in results/last, got that of the resume: $output"
