#!/bin/bash
# One node's storage hangs for 6 s while a program writes `> GROUP`, and the write fails. No member may then commit the
# replacement, also not when another descriptor appends to the file before the close. With trigger=0 the failed
# descriptor is closed first.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1} storage
echo 'old content' | tee hosts/sim0/file storage/file > /dev/null
bindfs -f storage hosts/sim1 &
file_server_pid=$!
wait_until mountpoint -q hosts/sim1
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $file_server_pid $trigger << 'END'
import contextlib, os, signal, sys, time
file_server_pid, trigger = map(int, sys.argv[1:])
group = "mnt/nodes/@all/files/data/file"
descriptor = os.open(group, os.O_WRONLY | os.O_TRUNC)
os.write(descriptor, b"first third\n")
os.kill(file_server_pid, signal.SIGSTOP)
try:
    os.write(descriptor, b"second third\n")
    sys.exit("setup: the write succeeded")
except OSError as error:
    print(error, flush=True)
if not trigger:
    with contextlib.suppress(OSError):
        os.close(descriptor)
time.sleep(1)
os.kill(file_server_pid, signal.SIGCONT)
time.sleep(3)
with open(group, "a") as log:
    log.write("appended\n")
os._exit(0)
END
expect_status 0
expect_equal contents 'old content appended old content appended' "$(cat hosts/sim0/file storage/file | xargs)"
