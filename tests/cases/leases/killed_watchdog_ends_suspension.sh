#!/bin/bash
# A rank has a lease, and another program sends SIGSTOP, as `scontrol suspend` does. Later the node server is killed
# together with its helper processes. The rank stays stopped. With trigger=0 the helpers are not killed.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
start_session
server_pid=$(get_daemon_pid login)
tgfs write jobs/job/@all/ctl 'stop_for 1h'
has_armed_pipe() { grep -Eqs '^flags:.*[26].{4}$' /proc/"$(grep -lx tgfs-leases /proc/[0-9]*/comm | cut -d/ -f3)"/fdinfo/*; }  # O_ASYNC
wait_until has_armed_pipe
kill -STOP "${rank_pids[0]}"
poll_until 30 eval '! has_armed_pipe' || fail_case 'the exit of the watchdog would send SIGCONT'
read -ra helper_pids <<< "$(cat /proc/"$server_pid"/task/*/children 2> /dev/null || true)"
if ((trigger)); then kill -KILL "${helper_pids[@]}" "$server_pid"; else kill -KILL "$server_pid"; fi
wait_until is_daemon_absent login
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
