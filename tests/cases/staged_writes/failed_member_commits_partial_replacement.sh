#!/bin/bash
# A node server is paused for 6 s while a program writes `> GROUP`. The write fails, and its report has every member as
# `failed`. No member may then commit the replacement, also not when another descriptor appends to the file before the
# close. With trigger=0 the pause starts just before the write, so the discard still reaches the node.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo 'old content' | tee hosts/sim{0,1}/file > /dev/null
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - "$(get_daemon_pid sim1)" $trigger << 'END'
import os, signal, sys, time
node_pid, trigger = map(int, sys.argv[1:])
group = "mnt/nodes/@all/files/data/file"
descriptor = os.open(group, os.O_WRONLY | os.O_TRUNC)
os.write(descriptor, b"first half\n")
os.kill(node_pid, signal.SIGSTOP)
time.sleep(6 * trigger)
try:
    os.write(descriptor, b"second half\n")
    sys.exit("setup: the write succeeded")
except OSError as error:
    print(error, open("mnt/results/last").read(), sep="\n")
os.kill(node_pid, signal.SIGCONT)
deadline = time.monotonic() + 20
while not open(group).read().startswith("complete") and time.monotonic() < deadline:
    time.sleep(0.2)
time.sleep(1)
with open(group, "a") as log:
    log.write("appended\n")
os._exit(0)
END
expect_status 0
expect_equal contents 'old content appended old content appended' "$(cat hosts/sim{0,1}/file | xargs)"
