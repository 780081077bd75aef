#!/bin/bash
# `tgfs stacks --stop` is suspended, as by Ctrl-Z, while it samples. The ranks resume when their leases of 10 s
# expire.
. "$CASE_COMMON"
trigger=1
start_job 2 sleep 600
start_session
tgfs stacks --stop --samples 10 --interval 200ms > report 2>&1 &
tool_pid=$!
wait_until has_states TT "${rank_pids[@]}"
if ((trigger)); then kill -STOP "$tool_pid"; fi
poll_until 30 has_states SS "${rank_pids[@]}" || true
expect_equal 'states of the ranks 30 s after a stop for 2 s of samples' SS "$(get_settled_states "${rank_pids[@]}")"
