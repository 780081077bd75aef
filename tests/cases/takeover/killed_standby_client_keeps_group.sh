#!/bin/bash
# A client's death releases its groups. A client on the standby's host is idle while the standby's process is replaced,
# and is then killed.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}"
start_standby
./on_standby python3 -c 'import os, time, tgfs
group = tgfs.Session().open("jobs/sim/@all/stack")
print(os.getpid(), flush=True)
time.sleep(80)' > client_pid &
wait_until test -s client_pid
((!trigger)) || kill -KILL "$(list_front_end_pids 10.0.0.2 | tail -1)"
wait_until has_counter standby open_groups 1
kill -KILL "$(< client_pid)"
poll_until 10 has_counter primary open_groups 0 ||
  fail_case 'the group of a killed client is still open after 10 s'
