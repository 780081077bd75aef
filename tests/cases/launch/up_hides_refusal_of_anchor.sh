#!/bin/bash
# Under Yama, the anchor's job has other files at an export's path, so the node server runs without the grant and gets
# no stacks. `tgfs up` or the node server's log must warn of that. With trigger=0 the job has the same files, and the
# node server is the anchor's child.
# user: root
# packages: procps
. "$CASE_COMMON"
trigger=1
use_mock_yama
mkdir data
start_rank 0 1 unshare --mount bash -c "((!$trigger)) || mount -t tmpfs tmpfs data; exec tgfs allow-tracing sleep 600"
wait_until grep -qx sleep "/proc/${rank_pids[0]}/comm"
start_session --export "data=$PWD/data"
if pgrep --parent "$(pgrep -x tgfs-anchor)" tgfsd; then exit 0; fi
output+=$(tgfs read nodes/login/system/log)
expect_output 'anchor|Yama'
