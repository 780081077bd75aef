#!/bin/bash
# A client's death closes its files and releases its groups. A client with an open group is idle during a replacement of
# the front end, and is then killed. The group stays for an hour.
. "$CASE_COMMON"
trigger=1

start_session --simulate 4
python3 -c 'import time, tgfs
group = tgfs.Session().open("jobs/sim/@all/stack")
open("ready", "w").close()
time.sleep(80)' &
client_pid=$!
wait_until test -e ready
((!trigger)) || kill -KILL "$(get_daemon_pid front_end)"
wait_until tgfs status
kill -KILL "$client_pid"
has_no_groups() { tgfs status --format json | grep -Eq '"open_groups": *0\b'; }
poll_until 20 has_no_groups || fail_case 'the group of a killed client is still open after 20 s'
