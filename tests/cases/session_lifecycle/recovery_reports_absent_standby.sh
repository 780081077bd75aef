#!/bin/bash
# `tgfs down` runs on the standby's host, as launch.md allows. The same `tgfs up --standby` on the first host must then
# start a standby, or name it as failed. It must not print `standby: HOST:DIR` and exit with 0 without one, because the
# loss of the front end's host then ends the session.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

is_disk_volatile=1
start_hosts head n1 spare
start_remote_rank n1 0 1
on_host head tgfs up --hosts n1 --standby spare
if ((trigger)); then on_host spare tgfs down; else on_host head tgfs down; fi
sleep 1
run_on_host head tgfs up --hosts n1 --standby spare
((exit_status == 0)) || { expect_output 'standby|tgfs down'; exit 0; }
up_output=$output
sleep 1
power_off_host head
sleep 5
run_on_host spare tgfs read jobs/job/@all:filter=count/status
has_output '^complete' || fail_case "no takeover, although up exited with 0 and printed '$up_output': $output"
