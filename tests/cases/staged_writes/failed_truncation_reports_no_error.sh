#!/bin/bash
# A program empties GROUP with an open and a close, and a node server crashes between them. If both calls succeed, every
# member must be empty. With trigger=0 nothing crashes.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo old | tee hosts/sim{0,1}/file > /dev/null
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - "$(get_daemon_pid sim1)" $trigger << 'END'
import os, signal, sys, time
descriptor = os.open("mnt/nodes/@all/files/data/file", os.O_WRONLY | os.O_TRUNC)
if sys.argv[2] == "1":
    os.kill(int(sys.argv[1]), signal.SIGKILL)
time.sleep(0.5)
os.close(descriptor)
END
((exit_status == 0)) || exit 0
sleep 2
expect_equal 'sizes after a successful close' '0 0' "$(stat -c %s hosts/sim{0,1}/file | xargs)"
