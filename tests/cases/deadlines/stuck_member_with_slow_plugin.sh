#!/bin/bash
# A plug-in needs 0.5 s of its 1 s for a node's ranks. One stuck rank costs only itself: the node's other ranks are
# `ok`. With trigger=0 the plug-in needs no time.
trigger=1
. "$CASE_COMMON"
compile_plugin analyze "usleep($((trigger ? 16000 : 0)))" ''
cat > workload.json << 'END'
{"node_count": 2, "jobs": [{"name": "sim", "rank_count": 64, "placement": "block",
  "stacks": [{"ranks": "0-63", "frames": ["main"]}], "delays": [{"ranks": "5", "delay_ms": 600000}]}]}
END
start_session --workload workload.json --plugin-directory plugins
run_tgfs read jobs/sim/@all:filter=analyze/stack
expect_output '^partial: 63 of 64 members ok'
