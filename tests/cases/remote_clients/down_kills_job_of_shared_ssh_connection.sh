#!/bin/bash
# The user's ssh configuration has `ControlMaster auto`. After `tgfs up --front-end-host n1`, the user starts a job with
# `ssh n1 PROGRAM`, as mpirun does. `tgfs down` ends only the session: the job's ssh must survive it.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

is_disk_volatile=1
start_hosts head n1
cp ssh_config user_config
((!trigger)) || printf '%s\n' 'ControlMaster auto' "ControlPath $LOCAL/control-%h" >> user_config
on_host head "tgfs up --hosts n1 --front-end-host n1 --ssh-command 'ssh -F $PWD/user_config'"
echo "ssh -F $PWD/user_config n1 'touch $PWD/job_started; while echo step; do sleep 0.1; done'; echo \$? > job_status" > job.sh
on_host head 'setsid sh job.sh &> job_log &'
wait_until test -e job_started
run_on_host head tgfs down
sleep 2
[[ ! -e job_status ]] || fail_case "down has ended the job, whose ssh exited with status $(< job_status)"
