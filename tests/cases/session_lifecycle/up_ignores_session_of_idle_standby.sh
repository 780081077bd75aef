#!/bin/bash
# Both front ends' hosts reboot. The primary loses its session directory, and the standby keeps its own, with the record
# of the session, whose node server still holds a stop. After the same `tgfs up`, a `tgfs down` with status 0 must leave
# no rank stopped. With trigger=0 the standby's host stays up.
# user: root
# packages: openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 spare
start_remote_rank n1 0 1
on_host head tgfs up --hosts n1 --standby spare
on_host head tgfs write jobs/job/@all/ctl stop
((!trigger)) || power_off_host spare
power_off_host head
((trigger)) || wait_until on_host spare 'tgfs status 2> /dev/null | grep -q "takeovers: 1"'
is_disk_volatile=1 boot_host head
((!trigger)) || boot_host spare
run_on_host head tgfs up --hosts n1 --standby spare
run_on_host head tgfs down
((exit_status != 0)) || expect_equal 'state of the rank after a down with status 0' S "$(get_remote_state n1 0)"
