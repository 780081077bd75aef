#!/bin/bash
# The host admits tgfs only through the user's master connection, as at a site with a second factor. The user has six
# keys, so sshd refuses a direct login with "Too many authentication failures". After its ssh has died, the client must
# reconnect through the master. With trigger=0 the user has two keys, and the refusal is "Permission denied".
# user: root
# packages: openssh-server openssh-client procps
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
printf '%s\n' 'Port 2200' "ControlPath $PWD/master" >> ssh_config
ssh -F ssh_config -i key -MNf 127.0.0.1
for ((index = 0; index < (trigger ? 6 : 2); index++)); do
  ssh-keygen -q -t ed25519 -N '' -f "other_key.$index"
  echo "IdentityFile $PWD/other_key.$index" >> ssh_config
done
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
run_command python3 client.py "ssh://127.0.0.1$TGFS_SESSION" 'kill -KILL $(pgrep -f "^ssh .*gateway")'
expect_output '^before: complete'
expect_output '^after: complete'
