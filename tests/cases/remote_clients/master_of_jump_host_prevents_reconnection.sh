#!/bin/bash
# The user's ssh configuration has `ControlMaster auto` for all hosts, and reaches the cluster with ProxyJump. The TCP
# connection to the jump host goes silent, while new connections work. The client must reconnect. With trigger=0 there
# is no ControlMaster.
# user: root
# packages: openssh-server openssh-client socat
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
socat TCP-LISTEN:2201,bind=127.0.0.1,fork,reuseaddr TCP:127.0.0.1:2200 &
proxy_pid=$!
if ((trigger)); then printf 'ControlMaster auto\nControlPath %s\n' "$PWD/master-%n" >> ssh_config; fi
printf '%s\n' "IdentityFile $PWD/key" 'HostName 127.0.0.1' 'Host cluster' 'Port 2200' 'ProxyJump bastion:2201' >> ssh_config
start_session --simulate 2 --ranks-per-node 2
cat > client.py << 'END'
import subprocess, sys, time, tgfs
with tgfs.Session(sys.argv[1]) as session, session.open("jobs/sim/@all/status") as status:
    print("before:", status.read())
    subprocess.run(sys.argv[2], shell=True, check=True)
    time.sleep(1)  # The old connection can still answer a read until the signal has taken effect.
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        try:
            sys.exit(print("after:", status.read()))
        except OSError as error:
            print("error:", error, flush=True)
END
run_command python3 client.py "ssh://cluster$TGFS_SESSION" "kill -STOP \$(cat /proc/$proxy_pid/task/$proxy_pid/children)"
expect_output '^before: complete'
expect_output '^after: complete'
