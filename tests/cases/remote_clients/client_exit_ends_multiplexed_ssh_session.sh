#!/bin/bash
# The user's ssh configuration has `ControlMaster auto`. A `tgfs --connect ssh://` command is the first login, and the
# client command must not end the user's other programs. At its exit, tgfs kills its ssh with SIGKILL, which cuts the
# other login. With trigger=0 the configuration has no ControlMaster.
# user then runs a program through `ssh` on the same host. ssh keeps its master until every session has ended, and a
# user: root
# packages: openssh-server openssh-client
trigger=1
. "$CASE_COMMON"
mount -t tmpfs tmpfs /run
mkdir /run/sshd
ip address add 127.0.0.2/8 dev lo
ssh-keygen -q -t ed25519 -N '' -f host_key
ssh-keygen -q -t ed25519 -N '' -f user_key
/usr/sbin/sshd -f /dev/null -h "$PWD/host_key" -o ListenAddress=127.0.0.1:2200 -o PidFile=none -o StrictModes=no -o UsePAM=no \
  -o "AuthorizedKeysFile=$PWD/user_key.pub"
cat > ssh_config << END
IdentityFile $PWD/user_key
UserKnownHostsFile /dev/null
StrictHostKeyChecking no
LogLevel ERROR
END
if ((trigger)); then printf 'ControlMaster auto\nControlPath %s\n' "$PWD/master-%h-%p" >> ssh_config; fi
export TGFS_SSH_COMMAND="ssh -F $PWD/ssh_config"
start_session --simulate 2 --ranks-per-node 2
address=ssh://127.0.0.1:2200$TGFS_SESSION
tgfs --connect "$address" top sim -n 4 --interval 1s > /dev/null &
sleep 1.5
run_command ssh -F ssh_config -p 2200 127.0.0.1 'sleep 6; echo finished'
expect_output '^finished'
