#!/bin/bash
# `cat nodes/sim0/F >> nodes/@all/F` appends the file once, or is refused, as it is for a local file ("input file is output
# file"). It does not read its own output until each node's disk is full. With trigger=0 the source is no member.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
for node in sim0 sim1; do
  mount -t tmpfs -o size=1M disk hosts/$node
  seq 1000 | tee hosts/$node/other > hosts/$node/keys
done
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
source_name=other
((trigger == 0)) || source_name=keys
run_command bash -c "cat mnt/nodes/sim0/files/data/$source_name >> mnt/nodes/@all/files/data/keys"
expect_at_most 'line count on sim1' 2000 "$(wc -l < hosts/sim1/keys)"
