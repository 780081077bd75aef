#!/bin/bash
# With `LogLevel VERBOSE`, `tgfs up` still names the cause of a host's failure.
# user: root
# packages: openssh-client openssh-server
. "$CASE_COMMON"
trigger=1
mount -t tmpfs -o mode=755 tmpfs /run
mkdir /run/sshd
{ cat /etc/passwd; echo 'user:*:4242:4242::/:/bin/sh'; } > passwd
mount --bind passwd /etc/passwd
as_user=(setpriv --reuid=4242 --regid=4242 --clear-groups)
ssh-keygen -q -t ed25519 -N '' -f host_key
"${as_user[@]}" ssh-keygen -q -t ed25519 -N '' -f user_key
echo "* $(< host_key.pub)" > known_hosts
/usr/sbin/sshd -f /dev/null -h "$PWD/host_key" -o ListenAddress=127.0.0.1 -o StrictModes=no -o PidFile=none \
  -o AuthorizedKeysFile="$PWD/user_key.pub"
wait_until eval '[[ $(ss -Hlt) ]]'
printf '%s\n' "IdentityFile $PWD/user_key" "GlobalKnownHostsFile $PWD/known_hosts" > ssh_config
if ((trigger)); then echo 'LogLevel VERBOSE' >> ssh_config; fi
run_tgfs up --hosts n1 --network 127.0.0.0/8 --ssh-command "ssh -F $PWD/ssh_config" --remote-tgfs /absent/tgfs
expect_status 1
expect_output '/absent/tgfs|--remote-tgfs'
