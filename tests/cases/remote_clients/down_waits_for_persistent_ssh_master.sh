#!/bin/bash
# The user's ssh configuration has `ControlMaster auto` and `ControlPersist`. The connection to the host of
# --front-end-host breaks once, and tgfs replaces it. `tgfs down` must then end the session as usual.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1
cp ssh_config user_config
printf '%s\n' 'ControlMaster auto' 'ControlPersist 10m' "ControlPath $LOCAL/control-%h" >> user_config
on_host head "tgfs up --hosts n1 --front-end-host n1 --ssh-command 'ssh -F $PWD/user_config'"
((!trigger)) || on_host n1 'kill $(pgrep -f "^sshd: root" | grep -vx $PPID)'
sleep 3
wait_until on_host head 'tgfs status > /dev/null'
run_on_host head timeout 30 tgfs down
expect_status 0
