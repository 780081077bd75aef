#!/bin/bash
# The front end and the mount are killed together, as by a crash of their host, while a copy onto a group is staged. The
# copy fails and was never committed, so a later `>> GROUP` must append to the old content. With trigger=0 only the
# mount is killed.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo 'old content' | tee hosts/sim{0,1}/file > /dev/null
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
group=mnt/nodes/@all/files/data/file
front_end_pid=$(get_daemon_pid front_end)
mount_pid=$(find /proc/[0-9]*/fd -lname /dev/fuse 2> /dev/null | cut -d/ -f3 | sort -u)
python3 - $group << 'END' &
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
os.write(descriptor, b"first half of the new content\n")
open("is_staged", "w").close()
while not os.path.exists("is_killed"):
    time.sleep(0.05)
try:
    os.write(descriptor, b"second half\n")
except OSError as error:
    print("the copy failed:", error)
END
writer_pid=$!
wait_until test -e is_staged
if ((trigger)); then kill -STOP "$front_end_pid"; kill -KILL "$mount_pid" "$front_end_pid"; else kill -KILL "$mount_pid"; fi
touch is_killed
wait $writer_pid
is_readable() { cat $group 2> /dev/null | grep -q '^complete'; }
wait_until is_readable
sleep 5
expect_equal 'contents after the failed copy' 'old content old content' "$(cat hosts/sim{0,1}/file | xargs)"
run_command bash -c "/bin/echo appended >> $group"
expect_status 0
expect_equal 'contents after the append' 'old content appended old content appended' "$(cat hosts/sim{0,1}/file | xargs)"
