#!/bin/bash
# The user's ssh configuration has `ControlMaster auto`, as many sites advise. The TCP connection of an `ssh://` client
# goes silent, as after a change of the laptop's network, while new connections work. A connection that is silent for
# 1.5 s is replaced. Each new login goes through the dead master connection, so every call times out. With trigger=0 the
# configuration has no ControlMaster.
# user: root
# packages: openssh-server openssh-client socat
trigger=1
. "$CASE_COMMON"
mount -t tmpfs tmpfs /run
mkdir /run/sshd
ip address add 127.0.0.2/8 dev lo
ssh-keygen -q -t ed25519 -N '' -f host_key
ssh-keygen -q -t ed25519 -N '' -f user_key
/usr/sbin/sshd -f /dev/null -h "$PWD/host_key" -o ListenAddress=127.0.0.1:2200 -o PidFile=none -o StrictModes=no -o UsePAM=no \
  -o "AuthorizedKeysFile=$PWD/user_key.pub"
socat TCP-LISTEN:2201,bind=127.0.0.1,fork,reuseaddr TCP:127.0.0.1:2200 &
proxy_pid=$!
cat > ssh_config << END
IdentityFile $PWD/user_key
UserKnownHostsFile /dev/null
StrictHostKeyChecking no
LogLevel ERROR
END
if ((trigger)); then printf 'ControlMaster auto\nControlPath %s\nControlPersist 10m\n' "$PWD/master-%h-%p" >> ssh_config; fi
export TGFS_SSH_COMMAND="ssh -F $PWD/ssh_config"
start_session --simulate 2 --ranks-per-node 2
address=ssh://127.0.0.1:2201$TGFS_SESSION
cat > client.py << 'END'
import os, signal, sys, time, tgfs
with tgfs.Session(sys.argv[1]) as session, session.open("jobs/sim/@all/status") as status:
    print("before:", status.read())
    for pid in open(f"/proc/{sys.argv[2]}/task/{sys.argv[2]}/children").read().split():
        os.kill(int(pid), signal.SIGSTOP)
    deadline = time.monotonic() + 35
    while time.monotonic() < deadline:
        try:
            sys.exit(print("after:", status.read()))
        except OSError as error:
            print("error:", error, flush=True)
END
run_command python3 client.py "$address" $proxy_pid
expect_output '^after: complete'
