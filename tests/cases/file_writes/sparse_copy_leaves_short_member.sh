#!/bin/bash
# `dd conv=sparse,notrunc` copies a file that ends with zeros to a group whose members differ in size. If it succeeds,
# each member has the whole file. With trigger=0 all members are short.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
{ head -c 4096 /dev/urandom; head -c 4096 /dev/zero; } > image
head -c $((trigger ? 8192 : 100)) image > hosts/sim0/image
head -c 100 image > hosts/sim1/image
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command dd if=image of=mnt/nodes/@all/files/data/image bs=4096 conv=sparse,notrunc
((exit_status != 0)) || expect_equal 'size on sim1' 8192 "$(stat -c %s hosts/sim1/image)"
expect_status 0
# A member that is longer than the copy keeps its end.
truncate -s 10000 hosts/sim0/image
truncate -s 0 hosts/sim1/image
run_command dd if=image of=mnt/nodes/@all/files/data/image bs=4096 conv=sparse,notrunc
((exit_status != 0)) || expect_equal 'size on sim1' 8192 "$(stat -c %s hosts/sim1/image)"
expect_equal 'size on sim0' 10000 "$(stat -c %s hosts/sim0/image)"
