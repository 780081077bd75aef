#!/bin/bash
# A credential without options allows only the job's stacks, `status`, profile, events, diagnosis, `top` and the nodes'
# names, and all else gives EACCES. The guest also reads `maps` (the paths of all loaded files), `limits`, `affinity`
# and `memory`, which no page counts as a stack or as evidence of the diagnosis. With trigger=0 the guest tries
# `cmdline` and `descriptors`.
trigger=1
. "$CASE_COMMON"
start_job 1 sleep 600
start_session
run_tgfs share --job job --expires 1h -o guest.tgfs
expect_status 0
files='cmdline descriptors'
if ((trigger)); then files='maps limits affinity memory'; fi
readable_files=()
for file in $files; do
  run_tgfs --connect guest.tgfs read "jobs/job/0/$file"
  if ((exit_status == 0)); then readable_files+=("$file"); fi
done
expect_equal 'files that the guest can read' '' "${readable_files[*]}"
