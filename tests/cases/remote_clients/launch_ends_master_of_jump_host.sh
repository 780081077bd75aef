#!/bin/bash
# The user's ssh configuration has `ControlMaster auto` for all hosts, and reaches the nodes with ProxyJump. The user logs
# in to the jump host during `tgfs up`. That login must outlast the launch. With trigger=0 there is no ControlMaster.
# user: root
# packages: openssh-server openssh-client
. "$CASE_COMMON"
trigger=1
mount -t tmpfs tmpfs /run
mkdir /run/sshd
ip address add 127.0.0.2/8 dev lo
ssh-keygen -q -t ed25519 -N '' -f key
/usr/sbin/sshd -f /dev/null -h "$PWD/key" -o ListenAddress=127.0.0.1:2200 -o PidFile=none -o StrictModes=no -o UsePAM=no \
  -o "AuthorizedKeysFile=$PWD/key.pub"
printf '%s\n' 'UserKnownHostsFile /dev/null' 'StrictHostKeyChecking no' 'LogLevel ERROR' 'KexAlgorithms curve25519-sha256' > ssh_config
export TGFS_SSH_COMMAND="ssh -F $PWD/ssh_config"
if ((trigger)); then printf 'ControlMaster auto\nControlPath %s\n' "$PWD/master-%n" >> ssh_config; fi
printf '%s\n' "IdentityFile $PWD/key" 'HostName 127.0.0.1' 'Port 2200' 'Host n1' 'ProxyJump bastion' >> ssh_config
# The launch lasts until the user has logged in.
printf '#!/bin/sh\ncd %s; touch launching; until [ -e logged_in ]; do sleep 0.05; done; exec %s "$@"\n' "$PWD" "$(command -v tgfs)" > slow_tgfs
chmod +x slow_tgfs
(tgfs up --hosts n1 --listen 127.0.0.1 --remote-tgfs "$PWD/slow_tgfs"; touch launched) &
wait_until test -e launching
run_command ssh -F ssh_config bastion "cd $PWD; touch logged_in; until [ -e launched ]; do sleep 0.05; done; sleep 1; echo finished"
wait_until test -e launched
expect_output '^finished'
