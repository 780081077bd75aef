#!/bin/bash
# While a node server is down, its empty log is removed, and another file of the directory gets the same inode number, as
# is usual on ext4. `tgfs tail -f` prints only lines of the log. The link `spare` makes the reuse certain.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
: > hosts/sim0/log
echo start > hosts/sim1/log
if ((trigger)); then ln hosts/sim0/log spare; else ln hosts/sim0/log old; fi
start_session --simulate 2 --export 'data=hosts/{node}'
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q start lines
kill_daemon sim0
rm hosts/sim0/log
echo 'unrelated content' > spare
mv spare hosts/sim0/input.dat
echo 'new log' > hosts/sim0/log
tgfs sim start sim0
wait_until grep -q 'new log' lines
run_command cat lines
reject_output 'unrelated content'
