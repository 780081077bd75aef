#!/bin/bash
# `tail` gets the whole report from a read-write descriptor of a group, as in 0.3.0. It takes the members' size, which fstat and
# SEEK_END now give, for that of the report, and so loses the failed member. With trigger=0, `cat` reads the report.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo 'threads = 4' | tee hosts/sim0/app.conf > hosts/sim1/app.conf
mount --bind -o ro hosts/sim1 hosts/sim1
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
exec 3<> mnt/nodes/@all/files/data/app.conf
echo 'threads = 8' >&3 || true
if ((trigger)); then run_command tail -n 30 <&3; else run_command cat <&3; fi
expect_status 0
expect_output '^failed: sim1'
