#!/bin/bash
# The node server gets SIGSTOP while a client reads `variables` of a spinning rank. The rank does not stay in a ptrace
# stop for as long as the node server is paused.
. "$CASE_COMMON"
trigger=1
compile_c spin -g <<< 'int main(void) { static int needs_stop __attribute__((used)); for (;;); }'
start_job 1 ./spin
start_session
if ((trigger)); then file_name=variables; else file_name=stack; fi
python3 -c 'import sys, time, tgfs
deadline = time.monotonic() + 60
with tgfs.Session() as session, session.open(f"jobs/job/@all/{sys.argv[1]}") as group:
    print("opened", flush=True)
    while time.monotonic() < deadline:
        group.read()' $file_name > reader_log &
wait_until test -s reader_log
node_server_pid=$(get_daemon_pid login)
for attempt in {1..100}; do
  kill -STOP "$node_server_pid"
  sleep 0.03
  poll_until 10 has_states R "${rank_pids[0]}" ||
    fail_case "attempt $attempt: the rank has had state $(get_states "${rank_pids[0]}") for 10 s, expected R"
  kill -CONT "$node_server_pid"
  sleep 0.03
done
run_tgfs read jobs/job/@0:timeout=20s/registers
expect_output '(rip|pc): 0x'
