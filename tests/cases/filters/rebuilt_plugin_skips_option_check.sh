#!/bin/bash
# After a rebuild, a plug-in's new `check_options` decides each open. An option that only the old build had gives
# EINVAL, and no complete result that ignores it. With trigger=0 nobody has used the option with the old build.
trigger=1
. "$CASE_COMMON"
compile_plugin total '' ''
mv plugins/total.so new_build.so
{
  sed 's/^const tgfs_filter /static int check_options(tgfs_filter_call* call) { call->get_option(call, "depth"); return 0; }\n&/
       s/ABI_VERSION, 0,/ABI_VERSION, check_options,/' total.c
} | compile_c plugins/total.so -shared -fPIC
start_session --simulate 2 --plugin-directory plugins
if ((trigger)); then
  run_tgfs read jobs/sim/@all:filter=total:depth=2/stack
  expect_status 0
fi
mv new_build.so plugins/total.so
run_tgfs read jobs/sim/@all:filter=total:depth=2/stack
expect_output "unknown option 'depth'"
expect_status 1
