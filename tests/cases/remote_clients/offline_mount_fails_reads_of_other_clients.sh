#!/bin/bash
# A laptop's `ssh://` mount has a group open for appends, and goes offline. A local client then reads a file of the same
# name in another export, with `timeout=200ms`. One client fails no operation of another, and a call returns within its
# timeout. Each such call waits 500 ms for the mount, and so fails with ETIMEDOUT, for up to the 10 minutes that the
# gateway keeps the mount's files. With trigger=0 the laptop stays online.
# user: root
trigger=1
. "$CASE_COMMON"
mkdir mnt data other
echo line > other/log
start_session --simulate 2 --export "data=$PWD/data:rw" --export "other=$PWD/other"
cat > client_ssh << END
#!/bin/bash
while [[ \$1 == -* ]]; do [[ \$1 == -[lop] ]] && shift; shift; done
[[ -e $PWD/offline ]] && exit 255
echo \$\$ > $PWD/ssh_pid
exec sh -c "\${*:2}"
END
chmod +x client_ssh
TGFS_SSH_COMMAND=$PWD/client_ssh run_tgfs --connect ssh://login mount mnt
expect_status 0
python3 -c 'import os, time
os.write(os.open("mnt/nodes/@sim0/files/data/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"line\n")
open("has_written", "w").close()
time.sleep(600)' &
wait_until test -e has_written
if ((trigger)); then
  touch offline
  kill -KILL "$(< ssh_pid)"
fi
sleep 3
can_read() { run_tgfs read nodes/@all:timeout=200ms/files/other/log; ((exit_status == 0)); }
poll_until 3 can_read || fail_case "expected a complete read within 3 s of attempts, got: $output"
