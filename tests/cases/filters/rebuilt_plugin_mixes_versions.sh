#!/bin/bash
# A plug-in is tried on one rank, rebuilt, and then used for the whole job. The result is that of one build, or the read
# fails.
. "$CASE_COMMON"
trigger=1
mkdir plugins
for weight in 1 1000; do
  compile_c "weight_$weight" -shared -fPIC "-DWEIGHT=$weight" << 'END'
#include <string.h>
#include <tgfs/filter.h>
static long decode_sum(tgfs_filter_bytes state) { long sum = 0; memcpy(&sum, state.data, state.size); return sum; }
static int write_sum(tgfs_filter_call* call, long sum) { call->write_bytes(call, &sum, sizeof sum); return 0; }
static int map_member(tgfs_filter_call* call, tgfs_filter_member member, tgfs_filter_bytes content) { return write_sum(call, WEIGHT); }
static int merge_states(tgfs_filter_call* call, tgfs_filter_bytes left, tgfs_filter_bytes right) { return write_sum(call, decode_sum(left) + decode_sum(right)); }
static int render_state(tgfs_filter_call* call, tgfs_filter_bytes state, tgfs_filter_format format) { call->write_formatted(call, "%ld", decode_sum(state)); return 0; }
const tgfs_filter tgfs_filter_plugin = {TGFS_FILTER_ABI_VERSION, 0, map_member, merge_states, render_state};
END
done
mv weight_1 plugins/weighted.so
start_session --simulate 4 --ranks-per-node 1 --plugin-directory plugins
run_tgfs read jobs/sim/@0:filter=weighted/status
if ((trigger)); then mv weight_1000 plugins/weighted.so; fi
run_tgfs read jobs/sim/@all:filter=weighted/status
if ((trigger && exit_status != 0)); then exit 0; fi
expect_output '^ +(4|4000)$'
