#!/bin/bash
# A program copies a member to its group, as `cp MEMBER GROUP` does. The source's node server, which is a member,
# crashes after the first block. The next read fails, and the program closes its files. A member has failed during
# staging, so no member may commit the replacement. With trigger=0 the program's next call is a write.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
printf 'first half\nsecond half\n' > hosts/sim0/app.conf
echo 'old content' > hosts/sim1/app.conf
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - "$(get_daemon_pid sim0)" $trigger << 'END'
import os, signal, sys, time
source = os.open("mnt/nodes/sim0/files/data/app.conf", os.O_RDONLY)
destination = os.open("mnt/nodes/@all/files/data/app.conf", os.O_WRONLY | os.O_TRUNC)
os.write(destination, os.read(source, 11))
block = b"" if sys.argv[2] == "1" else os.read(source, 12)
os.kill(int(sys.argv[1]), signal.SIGKILL)
time.sleep(1)
for call in lambda: os.write(destination, block or os.read(source, 12)), lambda: os.close(destination):
    try:
        call()
    except OSError as error:
        print(error)
END
expect_status 0
expect_equal "sim1's content" 'old content' "$(< hosts/sim1/app.conf)"
