#!/bin/bash
# A plug-in above 64 KiB without a build ID is replaced during a read by a build that differs in one constant. The result
# is that of one build, or the read fails. With trigger=0 the builds have build IDs.
. "$CASE_COMMON"
trigger=1
build_id=sha1
((!trigger)) || build_id=none
mkdir plugins
for unit in 1000 1; do
  compile_c "unit_$unit" -shared -fPIC "-DUNIT=$unit" -Wl,--build-id=$build_id "-DDIRECTORY=\"$PWD\"" << 'END'
#include <stdio.h>
#include <string.h>
#include <tgfs/filter.h>
const char table[1 << 17] = {1};
long unit = UNIT;
static long decode_sum(tgfs_filter_bytes state) { long sum = 0; memcpy(&sum, state.data, state.size); return sum; }
static int write_sum(tgfs_filter_call* call, long sum) { call->write_bytes(call, &sum, sizeof sum); return 0; }
static int map_member(tgfs_filter_call* call, tgfs_filter_member member, tgfs_filter_bytes content) {
  rename(DIRECTORY "/unit_1", DIRECTORY "/plugins/members.so");
  return write_sum(call, unit);
}
static int merge_states(tgfs_filter_call* call, tgfs_filter_bytes left, tgfs_filter_bytes right) { return write_sum(call, decode_sum(left) + decode_sum(right)); }
static int render_state(tgfs_filter_call* call, tgfs_filter_bytes state, tgfs_filter_format format) { call->write_formatted(call, "%ld", decode_sum(state) / unit); return 0; }
const tgfs_filter tgfs_filter_plugin = {TGFS_FILTER_ABI_VERSION, 0, map_member, merge_states, render_state};
END
done
mv unit_1000 plugins/members.so
start_session --simulate 1 --ranks-per-node 4 --plugin-directory plugins
run_tgfs read jobs/sim/@all:filter=members:timeout=30s/status
expect_output '^ +4$|used both builds'
run_tgfs read jobs/sim/@all:filter=members:timeout=30s/status
expect_output '^ +4$'
