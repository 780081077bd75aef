#!/bin/bash
# The file system of an open file hangs. An open of /dev/stdin on that descriptor returns within the timeout of 5 s.
# With trigger=0 the open uses the path.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
echo input > storage/input
bindfs -f -o attr_timeout=0,entry_timeout=0 storage remote &
server_pid=$!
wait_until mountpoint -q remote
start_mounted_session --simulate 1 --export "data=$PWD/remote"
input_path=mnt/nodes/sim0/files/data/input
exec 3< "$input_path"
((!trigger)) || input_path=/dev/stdin
run_command python3 -c 'import os, signal, sys, time
server_pid = int(sys.argv[1])
os.kill(server_pid, signal.SIGSTOP)
task_path = f"/proc/{server_pid}/task"
while any(") T" not in open(f"{task_path}/{name}/stat").read() for name in os.listdir(task_path)):
    time.sleep(0.01)
start_time = time.monotonic()
try:
    os.open(sys.argv[2], os.O_RDONLY)
except OSError:
    pass
print(int(1000 * (time.monotonic() - start_time)))
os.kill(server_pid, signal.SIGCONT)' "$server_pid" "$input_path" <&3
expect_at_most 'duration of the open in ms' 6000 "$output"
