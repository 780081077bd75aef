#!/bin/bash
# Two nodes share a directory. Two programs open one new file with O_TRUNC, each through another node, and then write
# it in turn. The file must have the later content, as a local file has. The second node takes the first one's commit
# for a job's append, and keeps it behind its own content. With trigger=0 both use one node.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir shared
start_mounted_session --simulate 2 --export "data=$PWD/shared:rw"
exec 3> mnt/nodes/sim0/files/data/state 4> "mnt/nodes/sim$trigger/files/data/state"
echo 'step = 1' >&3
echo 'step = 2' >&4
exec 3>&- 4>&-
expect_equal content 'step = 2' "$(< shared/state)"
