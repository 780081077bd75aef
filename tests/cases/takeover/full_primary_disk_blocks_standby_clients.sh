#!/bin/bash
# Clients on a standby's host are served while the primary is healthy. The file system of the primary's session
# directory is full, which its own clients do not notice. The standby's process is then replaced. The primary sends its
# state only after it has saved its roster, so the standby accepts no client again.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

mkdir -m 700 primary
mount -t tmpfs -o size=4m,mode=700 tmpfs primary
start_primary
"${simulation[@]}"
start_standby

((!trigger)) || cat /dev/zero > primary/filler || true
kill -KILL "$(list_front_end_pids 10.0.0.2 | tail -1)"
sleep 8
run_command ./on_primary tgfs read jobs/sim/@all:filter=count/status
expect_output '^complete'
run_command ./on_standby tgfs read jobs/sim/@all:filter=count/status
expect_output '^complete'
