#!/bin/bash
# A `down` of manually started daemons was partial. The operator starts the daemons again with `tgfsd`, stops a rank, and
# the front end crashes. `tgfs down` then resumes the rank and ends the live node server.
# user: root
. "$CASE_COMMON"
trigger=1
(umask 077; printf 'ab%.0s' {1..32} > own_key)
start_job 1 sleep 600
wait_until_idle
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file own_key --detach; }
start_node() {
  # `down` cannot signal a daemon that has another host name.
  unshare --uts bash -c 'hostname "$0"; exec "$@"' "$1" \
    tgfsd --role node --name "$1" --join 127.0.0.1:7000 --key-file own_key --detach
  wait_until eval "! is_daemon_absent $1"
}
start_front_end
start_node n2
node_pid=$(get_daemon_pid n2)
((!trigger)) || kill -STOP "$node_pid"
run_tgfs down
expect_status $((trigger ? 3 : 0))
((!trigger)) || kill -KILL "$node_pid"
start_front_end
start_node n1
node_pid=$(get_daemon_pid n1)
run_tgfs write jobs/job/@all/ctl stop
expect_output '1 of 1 members ok'
kill -KILL "$(get_daemon_pid front_end)"
run_tgfs down
poll_until 5 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after: $output"
poll_until 10 test ! -e "/proc/$node_pid/exe" || fail_case "the node server still runs after: $output"
