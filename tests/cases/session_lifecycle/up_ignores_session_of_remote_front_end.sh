#!/bin/bash
# The host of `tgfs up --front-end-host` reboots and loses its session directory, while the session goes on with a stopped
# rank. After the same `tgfs up`, a `tgfs down` with status 0 must leave no rank stopped. With trigger=0 the directory stays.
# user: root
# packages: openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1
start_remote_rank n1 0 1
on_host head 'tgfs up --hosts n1 --front-end-host n1 && tgfs write jobs/job/@all/ctl stop'
power_off_host head
is_disk_volatile=$trigger boot_host head
on_host head tgfs up --hosts n1 --front-end-host n1
run_on_host head tgfs down
((exit_status != 0)) || expect_equal 'state of the rank after a down with status 0' S "$(get_remote_state n1 0)"
