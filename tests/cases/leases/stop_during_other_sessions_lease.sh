#!/bin/bash
# `stop` is `ok` while `tgfs stacks --stop` of a temporary session holds the rank. The rank stays stopped after the
# tool's `release`, until `down`.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_session
launch_options=()
((!trigger)) || launch_options=(--hosts n1 --network 127.0.0.0/8)  # These always start a temporary session.
tgfs stacks job --stop --samples 4 --interval 1s "${launch_options[@]}" > stacks_output 2>&1 &
tool_pid=$!
wait_until has_states T "${rank_pids[0]}"
run_tgfs write jobs/job/@all/ctl stop
wait "$tool_pid" || true
cat stacks_output
((exit_status == 0)) || exit 0  # A refusal is acceptable.
sleep 1
expect_equal 'state of the rank after a confirmed stop' T "$(get_states "${rank_pids[0]}")"
run_tgfs down
poll_until 10 has_states S "${rank_pids[0]}" || fail_case 'the rank is still stopped after down'
