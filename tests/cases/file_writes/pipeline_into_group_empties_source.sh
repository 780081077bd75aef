#!/bin/bash
# `cat F | tee GROUP`, where F is a member of GROUP and tee opens it before cat reads, keeps the content of F. With trigger=0
# the group lacks F.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo content > hosts/sim0/file
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
if ((trigger)); then nodes=@all; else nodes=@sim1; fi
{ wait_until test -e local_copy; cat; } < mnt/nodes/sim0/files/data/file |
  tee mnt/nodes/$nodes:timeout=60s/files/data/file local_copy || true
expect_equal 'content of the source' content "$(< hosts/sim0/file)"
