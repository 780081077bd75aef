#!/bin/bash
# A program opens a member through its local path, locks it, and copies it to the group. The O_TRUNC open fails with EBUSY, or the
# copy succeeds. It never empties the source and every other member. With trigger=0 the program takes no lock.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo new > hosts/sim0/app.conf
echo old > hosts/sim1/app.conf
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $trigger << 'END'
import fcntl, shutil, sys
with open("hosts/sim0/app.conf", "rb") as source:
    if sys.argv[1] == "1":
        fcntl.flock(source, fcntl.LOCK_EX)
    with open("mnt/nodes/@all/files/data/app.conf", "wb") as destination:
        shutil.copyfileobj(source, destination)
END
expect_equal 'content of the source' new "$(cat hosts/sim0/app.conf)"
run_command bash -c "exec 9< hosts/sim0/app.conf; ((!$trigger)) || flock 9; cat <&9 > mnt/nodes/@all/files/data/app.conf"
expect_equal 'content of the source after a copy by a shell' new "$(cat hosts/sim0/app.conf)"
