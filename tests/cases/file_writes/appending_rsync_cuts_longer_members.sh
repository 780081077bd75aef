#!/bin/bash
# `rsync --append` never shortens a file. It takes a group for an empty file, and must not cut the members that are longer than
# its source. With trigger=0 it writes a single file.
# user: root
# packages: rsync
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
seq 1000 | tee hosts/sim0/log > hosts/sim1/log
seq 10 > source
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
selector=sim1
((trigger == 0)) || selector=@all
run_command rsync --append source mnt/nodes/$selector/files/data/log
expect_equal 'line count on sim1' 1000 "$(wc -l < hosts/sim1/log)"
