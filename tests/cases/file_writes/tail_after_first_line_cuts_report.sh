#!/bin/bash
# A script reads the first line of a failed write's report with `read`, and the rest with `tail`, which names the failed member.
# With trigger=0, `cat` reads the rest.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
seq 17 | tee hosts/sim0/app.conf > hosts/sim1/app.conf
mount --bind -o ro hosts/sim1 hosts/sim1
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
exec 3<> mnt/nodes/@all/files/data/app.conf
echo 9 >&3 || true
read -r _ <&3
if ((trigger)); then run_command tail -n 30 <&3; else run_command cat <&3; fi
expect_output '^failed: sim1'
