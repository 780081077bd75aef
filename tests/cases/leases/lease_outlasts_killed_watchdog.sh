#!/bin/bash
# A node server and its watchdog are killed together, as at the end of their cgroup. The rank with a lease runs again, and the
# one with a `stop` does not. With trigger=0 only the node server is killed.
. "$CASE_COMMON"
trigger=1
start_job 2 sleep 600
start_session
tgfs write jobs/job/@all/ctl 'stop_for 1h'
tgfs write jobs/job/@1/ctl stop
pids=("$(get_daemon_pid login)")
watchdog_pid=$(grep -lx tgfs-leases /proc/[0-9]*/comm | cut -d/ -f3)
has_one_armed_pipe() { (($(grep -Els '^flags:.*[26].{4}$' /proc/"$watchdog_pid"/fdinfo/* | wc -l) == 2)); }  # O_ASYNC
wait_until has_one_armed_pipe
((!trigger)) || pids+=("$watchdog_pid")
kill -STOP "${pids[@]}"
kill -KILL "${pids[@]}"
wait_until test ! -e "/proc/$watchdog_pid"
poll_until 10 has_states ST "${rank_pids[@]}" || fail_case "expected ST, got $(get_states "${rank_pids[@]}")"
