#!/bin/bash
# A client's death releases its groups. A client on the standby's host is idle while that host takes over, and is then
# killed. With trigger=0 the primary stays.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}"
start_standby
./on_standby python3 -c 'import os, time, tgfs
session = tgfs.Session()
group = session.open("jobs/sim/@all/stack")
session.read_bytes("jobs/sim/0/status")
print(os.getpid(), flush=True)
time.sleep(80)' > client_pid &
wait_until test -s client_pid
if ((trigger)); then
  # shellcheck disable=SC2046
  kill -KILL $(list_front_end_pids 10.0.0.1)
  wait_until has_counter standby takeovers 1
fi
wait_until has_counter standby open_groups 1
kill -KILL "$(< client_pid)"
poll_until 30 has_counter standby open_groups 0 || fail_case 'the group of a killed client is still open after 30 s'
