#!/bin/bash
# The login host of `tgfs up --slurm-job --standby` shuts down in order, so each of its processes gets SIGTERM. The
# standby must take over with the same state, as it does after a power loss: both nodes stay up, and the lease holds.
# user: root
# packages: slurmctld slurmd slurm-client openssh-client openssh-server procps
. "$CASE_COMMON"
trigger=1
start_slurm
as_user=()
compile_slurm_task
mount -t tmpfs tmpfs /var/tmp && mount -t tmpfs tmpfs /run && mkdir /run/sshd
ssh-keygen -q -t ed25519 -N '' -f id
/usr/sbin/sshd -f /dev/null -h "$PWD/id" -o "AuthorizedKeysFile=$PWD/id.pub" -o StrictModes=no -o PidFile=none
export TGFS_SSH_COMMAND="ssh -F none -i $PWD/id -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o LogLevel=ERROR"
job_id=$(submit_job --nodes 2 --wrap 'srun ./task')
wait_until has_files 2 'ready.*'
# The primary's host is a PID namespace, whose end kills all its processes at once. `kill -1` stays inside it.
unshare --pid --fork --kill-child --mount-proc bash -c "
  tgfs up --session primary --slurm-job $job_id --listen 127.0.0.1 --standby n3:$TGFS_SESSION && touch started
  until [[ -e shutdown ]]; do sleep 0.1; done
  ((!$trigger)) || { kill -TERM -1; sleep 1; }" &
wait_until test -e started
run_tgfs write "jobs/$job_id.0/@all/ctl" stop_for 10m inspection
expect_status 0
touch shutdown
sleep 15
run_tgfs read "jobs/$job_id.0/@all:filter=count/status"
expect_equal "states of the leased ranks, and first word of <$output>" 'TT complete:' "$(get_states $(pgrep -x task)) ${output%% *}"
