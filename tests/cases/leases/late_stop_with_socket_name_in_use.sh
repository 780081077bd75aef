#!/bin/bash
# A paused node server has a `stop` in its socket buffer, and another program has taken any abstract socket name that
# node servers use. The successor confirms a `resume`. The `stop` never takes effect.
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import secrets; print(secrets.token_hex(32))' > key)
is_node_server() { [[ $(get_daemon_pid n1 2> /dev/null || true) == "$1" ]] && ! is_daemon_absent n1; }
address=127.0.0.1:7000
tgfsd --role front_end --listen $address --key-file key --detach
tgfsd --role node --name n1 --join $address --key-file key &
wait_until is_node_server $!
socket_name=$(grep -Eom1 "tgfs-node-[0-9a-f-]+" /proc/net/unix || true)
kill $!
wait $! || true
if ((trigger)) && [[ $socket_name ]]; then
  python3 -c "import socket, time
holder = socket.socket(socket.AF_UNIX)
holder.bind(b\"\\0$socket_name\".ljust(108, b\"\\0\"))
time.sleep(600)" &
  wait_until grep -q "$socket_name" /proc/net/unix
  # A node server may refuse to start without its lock.
  tgfsd --role node --name n1 --join $address --key-file key --detach || exit 0
  kill_daemon n1
fi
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
