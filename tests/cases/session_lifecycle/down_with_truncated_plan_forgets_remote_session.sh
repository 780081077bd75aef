#!/bin/bash
# The host of `tgfs up --front-end-host` reboots, and its file launch_plan is truncated. The session is alive, with a
# stopped rank. `tgfs down` must resume the rank, as it does with a local front end, or say that it cannot, with a
# status other than 0.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1
start_remote_rank n1 0 1
if ((trigger)); then front_end_host=n1; else front_end_host=localhost; fi
on_host head "tgfs up --hosts n1 --front-end-host $front_end_host && tgfs write jobs/job/@all/ctl stop"
power_off_host head
truncate --size=40 disk.head/session/launch_plan
boot_host head
run_on_host head tgfs down
sleep 1
[[ $(get_remote_state n1 0) == S ]] || ((exit_status != 0)) ||
  fail_case "the rank is still stopped after down exited with status $exit_status and the output '$output'"
