#!/bin/bash
# posix_fallocate on a group of exported files keeps their content.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
for node in sim0 sim1; do printf 0123456789 > hosts/$node/data; done
start_mounted_session --simulate 2 --export 'work=hosts/{node}:rw'
if ((trigger)); then nodes=@all; else nodes=sim0; fi
run_command python3 -c 'import os, sys
os.posix_fallocate(os.open(sys.argv[1], os.O_RDWR), 0, 5)' "mnt/nodes/$nodes/files/work/data"
if ((exit_status == 0)); then expected=0123456789; else expected='0123456789(abc)?'; fi
run_command cat -v hosts/sim0/data
expect_output "^$expected\$"
