#!/bin/bash
# A selector above 4 KiB reads its 200 files, although their directory has more files than the node server has
# descriptors. With trigger=0 the same set is written as a range, in less than 4 KiB.
trigger=1
. "$CASE_COMMON"
ulimit -n 1024
mkdir logs
seq -f 'logs/solver_output_rank_%g.log' 2000 | xargs touch
start_session --simulate 1 --export logs=logs
selector='solver_output_rank_[1-2000%2F10].log'
if ((trigger)); then selector=$(seq -s, -f 'solver_output_rank_%g.log' 1 10 2000); fi
run_tgfs read "nodes/sim0/files/logs/@$selector:filter=count"
expect_output '^complete: 200 of 200 members ok'
