#!/bin/bash
# A Python program with an interval timer, as under a sampling profiler, appends lines to a group on the mount. Every
# open succeeds. With trigger=0 it has no timer.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 -c 'import signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.siginterrupt(signal.SIGALRM, False)
signal.setitimer(signal.ITIMER_REAL, 0.01 * int(sys.argv[1]), 0.01)
try:
    for _ in range(2000):
        with open("mnt/nodes/@all/files/data/log", "a") as log:
            log.write("line\n")
finally:
    signal.setitimer(signal.ITIMER_REAL, 0)' "$trigger"
expect_status 0
expect_equal 'line count on sim1' 2000 "$(wc -l < hosts/sim1/log)"
