#!/bin/bash
# Rank 1 of one of two jobs has exited. A read of several files of each job's rank 1 is partial and names that job.
# With trigger=0 the path names one file.
. "$CASE_COMMON"
trigger=1
cat > workload.json << 'END'
{"node_count": 2, "jobs": [
  {"name": "ice", "rank_count": 4, "placement": "block", "stacks": [{"ranks": "0-3", "frames": ["main"]}]},
  {"name": "ocean", "rank_count": 4, "placement": "block", "stacks": [{"ranks": "0-3", "frames": ["main"]}]}]}
END
start_session --workload workload.json
run_tgfs write jobs/ocean/@1/ctl kill
expect_status 0
files=stack
((!trigger)) || files=@stack,cmdline
run_tgfs read "jobs/@all/1/$files"
expect_output '^missing_members: ocean'
