#!/bin/bash
# A paused node server has a `stop` in its socket buffer. Its successor joins another IP address of the front end, and
# confirms a `resume`. The `stop` never takes effect.
# user: root
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import secrets; print(secrets.token_hex(32))' > key)
is_node_server() { [[ $(get_daemon_pid n1 2> /dev/null || true) == "$1" ]] && ! is_daemon_absent n1; }
ip link add port type veth peer name uplink
ip address add 10.9.0.1/24 dev port
ip address add 10.9.1.1/24 dev uplink
for link in port uplink; do ip link set $link up; done
address=10.9.0.1:7000
tgfsd --role front_end --listen 0.0.0.0:7000 --key-file key --detach
start_job 1 sleep 600
tgfsd --role node --name n1 --join $address --key-file key &
old_server_pid=$!
wait_until is_node_server $old_server_pid
run_command python3 -c 'import os, signal, sys, time, tgfs
with tgfs.Session() as session, session.open("jobs/job/@all/ctl", os.O_RDWR) as control:
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    time.sleep(0.1)
    try:
        control.write("stop")
    except tgfs.WriteError as error:
        print(error.report)' $old_server_pid
expect_output unknown
if ((trigger)); then address=10.9.1.1:7000; fi
tgfsd --role node --name n1 --join $address --key-file key &
wait_until is_node_server $!
run_tgfs write jobs/job/@all/ctl resume
expect_status 0
kill -CONT $old_server_pid 2> /dev/null || true
if poll_until 3 has_states T "${rank_pids[0]}"; then
  start_time_ms=$(get_time_ms)
  poll_until 30 has_states S "${rank_pids[0]}" || true
  fail_case "expected no stop after the resume, got state T for $(($(get_time_ms) - start_time_ms)) ms, then $(get_states "${rank_pids[0]}")"
fi
