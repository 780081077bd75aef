#!/bin/bash
# `max_bytes` admits one of two stacks. The front end keeps that of 15 ranks, not that of one, whichever comes first.
# Two jobs have the same stacks, and differ only in the node that replies 300 ms later. With trigger=0 the same node
# replies later in both.
trigger=1
. "$CASE_COMMON"
# Usage: format_job NAME DELAYED_RANK
format_job() {
  cat << END
{"name": "$1", "rank_count": 16, "placement": ["0", "1-15"], "delays": [{"ranks": "$2", "delay_ms": 300}],
 "stacks": [{"ranks": "0", "frames": ["main", "write_checkpoint"]}, {"ranks": "1-15", "frames": ["main", "PMPI_Barrier"]}]}
END
}
echo "{\"node_count\": 2, \"jobs\": [$(format_job first 0), $(format_job second "$trigger")]}" > workload.json
start_session --workload workload.json
run_tgfs read jobs/first/@all:max_bytes=30/stack
expect_output '^omitted: '
first_output=$output
run_tgfs read jobs/second/@all:max_bytes=30/stack
expect_equal 'result of the second job' "$first_output" "$output"
