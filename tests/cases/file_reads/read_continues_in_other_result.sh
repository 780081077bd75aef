#!/bin/bash
# After an interrupted read at offset 0, a later offset continues in the client's result or fails.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
head -c 3000 /dev/zero | tr '\0' A > storage/data
bindfs -f -o direct_io storage remote &
file_server_pid=$!
wait_until mountpoint -q remote
start_mounted_session --simulate 1 --export "data=$PWD/remote"
run_command python3 - "$trigger" "$file_server_pid" << 'END'
import contextlib, os, signal, sys
file_server_pid = int(sys.argv[2])
signal.signal(signal.SIGALRM, signal.default_int_handler)
descriptor = os.open("mnt/nodes/@all:timeout=20s/files/data/data", os.O_RDONLY)
print(os.pread(descriptor, 100, 0))
os.pwrite(os.open("storage/data", os.O_WRONLY), b"B" * 3000, 0)
if sys.argv[1] == "1":
    os.kill(file_server_pid, signal.SIGSTOP)
    signal.alarm(1)
    with contextlib.suppress(KeyboardInterrupt): sys.exit(f"setup: read {os.pread(descriptor, 100, 0)}")
    os.kill(file_server_pid, signal.SIGCONT)
with contextlib.suppress(OSError): print(os.pread(descriptor, 20, 100))
END
expect_status 0
reject_output BBBB
