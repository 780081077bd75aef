#!/bin/bash
# A program has appended 1,000 lines to `>> GROUP`, each with success. One node server is paused for 6 s, so the next
# write fails. The node recovers before the close. The appends that have succeeded must be committed on it too. With
# trigger=0 the program does not write during the pause.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - "$(get_daemon_pid sim1)" $trigger << 'END'
import contextlib, os, signal, sys, time
node_pid, trigger = map(int, sys.argv[1:])
descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for _ in range(1000):
    os.write(descriptor, b"confirmed\n")
os.kill(node_pid, signal.SIGSTOP)
time.sleep(6)
with contextlib.suppress(OSError):
    if trigger:
        os.write(descriptor, b"last\n")
os.kill(node_pid, signal.SIGCONT)
time.sleep(6)
with contextlib.suppress(OSError):
    os.close(descriptor)
END
expect_status 0
sleep 2
expect_equal 'confirmed lines' '1000 1000' "$(grep -hc confirmed hosts/sim{0,1}/log | xargs)"
