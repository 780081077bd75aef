#!/bin/bash
# A program has appended 1,000 lines to `>> GROUP`, each with success. The front end crashes during the next write, and
# is replaced. That write may fail, but the appends that have succeeded must be committed, as after any other failure.
# With trigger=0 the front end crashes between two writes.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - "$(get_daemon_pid front_end)" "$(get_daemon_pid sim1)" $trigger << 'END'
import os, signal, sys, threading, time
front_end_pid, node_pid, trigger = map(int, sys.argv[1:])
descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for _ in range(1000):
    os.write(descriptor, b"confirmed\n")
os.kill(node_pid, signal.SIGSTOP)  # Keeps the next write pending for 0.3 s.
threading.Timer(0.3, lambda: (os.kill(front_end_pid, signal.SIGKILL), os.kill(node_pid, signal.SIGCONT))).start()
time.sleep(0 if trigger else 4)
for call in lambda: os.write(descriptor, b"last\n"), lambda: time.sleep(4), lambda: os.close(descriptor):
    try:
        call()
    except OSError as error:
        print(error)
END
expect_status 0
sleep 2
expect_equal 'confirmed lines' '1000 1000' "$(grep -hc confirmed hosts/sim{0,1}/log | xargs)"
