#!/bin/bash
# A mount uses `--connect ssh://PRIMARY,STANDBY`, and has a log open for appends and a group open for a replacement. The
# ssh connection drops, and the next login to the primary takes 1 s longer than that to the standby. No daemon fails.
# The connection is replaced, and files stay open. Both descriptors give ESTALE, and the bytes of the group's successful
# write are discarded. With trigger=0 the address names only the primary.
# user: root
trigger=1
. "$CASE_COMMON"
use_mock_ssh same_host
mkdir data mnt
start_session --listen 127.0.0.1 --simulate 2 --standby "backup:$PWD/standby" --export "data=$PWD/data:rw"
cat > client_ssh << END
#!/bin/bash
while [[ \$1 == -* ]]; do [[ \$1 == -[lop] ]] && shift; shift; done
[[ \$1 == primary && -e $PWD/ssh_pid ]] && sleep 1
[[ \$1 == backup ]] && export TGFS_SESSION=$PWD/standby
echo \$\$ > $PWD/ssh_pid
exec sh -c "\${*:2}"
END
chmod +x client_ssh
address=ssh://primary
if ((trigger)); then address=ssh://primary,backup; fi
TGFS_SSH_COMMAND=$PWD/client_ssh run_tgfs --connect "$address" mount mnt
expect_status 0
cat > client.py << 'END'
import os, signal, time
descriptors = {
    "log": os.open("mnt/nodes/sim0/files/data/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND),
    "settings": os.open("mnt/nodes/@sim1/files/data/settings", os.O_WRONLY | os.O_CREAT | os.O_TRUNC),
}
for descriptor in descriptors.values():
    os.write(descriptor, b"one\n")
os.kill(int(open("ssh_pid").read()), signal.SIGKILL)
time.sleep(4)
for name, descriptor in descriptors.items():
    try:
        os.write(descriptor, b"two\n")
        os.close(descriptor)
    except OSError as error:
        print(name, error)
END
run_command python3 client.py
expect_equal "log and settings after <$output>" 'one two, one two' "$(xargs < data/log), $(xargs < data/settings)"
