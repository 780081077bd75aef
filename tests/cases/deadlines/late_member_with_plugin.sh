#!/bin/bash
# One rank answers after its node has mapped the others, and one never does. A plug-in counts each `ok` rank once.
# With trigger=0 the first answers at once.
trigger=1
. "$CASE_COMMON"
compile_c total.so -shared -fPIC << 'END'
#include <stdio.h>
#include <tgfs/filter.h>
static int map_member(tgfs_filter_call* call, tgfs_filter_member member, tgfs_filter_bytes content) { call->write_bytes(call, "1", 1); return 0; }
static int merge_states(tgfs_filter_call* call, tgfs_filter_bytes left, tgfs_filter_bytes right) {
  call->write_bytes(call, left.data, left.size);
  call->write_bytes(call, right.data, right.size);
  return 0;
}
static int render_state(tgfs_filter_call* call, tgfs_filter_bytes state, tgfs_filter_format format) {
  char text[32];
  call->write_bytes(call, text, sprintf(text, "%zu", state.size));
  return 0;
}
const tgfs_filter tgfs_filter_plugin = {TGFS_FILTER_ABI_VERSION, 0, map_member, merge_states, render_state};
END
mkdir plugins
mv total.so plugins
cat > workload.json << END
{"node_count": 2, "jobs": [{"name": "sim", "rank_count": 64, "placement": "block",
  "stacks": [{"ranks": "0-63", "frames": ["main"]}],
  "delays": [{"ranks": "4", "delay_ms": $((trigger ? 3000 : 1))}, {"ranks": "5", "delay_ms": 600000}]}]}
END
start_session --workload workload.json --plugin-directory plugins
run_tgfs read jobs/sim/@all:filter=total/stack
expect_output "^partial: $(($(tail -1 <<< "$output"))) of 64 members ok"
