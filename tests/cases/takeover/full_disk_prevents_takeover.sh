#!/bin/bash
# A standby takes over when the primary's host is lost, at the latest once its own file system has room again. The file
# system of the standby's session directory is full at that moment. The standby exits because it cannot save the roster,
# and its replacement has neither the roster nor witnesses. It never takes over, although `standbys` was 1.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

mkdir -m 700 standby
mount -t tmpfs -o size=4m,mode=700 tmpfs standby
start_primary
"${simulation[@]}"
start_standby
./on_primary tgfs mkdir groups/hang
./on_primary tgfs write groups/hang/select jobs/sim/@0-3

((!trigger)) || cat /dev/zero > standby/filler || true
sleep 1
disconnect_host primary
sleep 4
rm -f standby/filler
poll_until 25 has_counter standby takeovers 1 || fail_case 'no takeover within 25 s after the file system had room again'
wait_until has_counter standby nodes_up 4
run_command ./on_standby tgfs read groups/hang/@all:filter=count/status
expect_output '^complete: 4 of 4 members ok'
