#!/bin/bash
# The default memory budget suffices for the JSON and dot trees of 512,000 short, distinct stacks, which are far below the
# 150 MiB of docs/limits.md. trigger=0 reads the formats text and folded.
. "$CASE_COMMON"
trigger=1
cat > workload.json << 'END'
{"node_count": 24, "jobs": [{"name": "job", "rank_count": 512000, "placement": "block",
  "stacks": [{"ranks": "0-511999", "frames": ["main", "tile_{rank}"]}]}]}
END
start_session --workload workload.json
formats=(text folded)
((!trigger)) || formats=(json dot)
for format in "${formats[@]}"; do
  run_command sh -c "tgfs read jobs/job/@all:filter=tree:format=$format:timeout=40s/stack > tree"
  echo "$format: $(wc -c < tree) bytes, peak $(get_memory_mib "$(get_daemon_pid front_end)" VmHWM) MiB"
  check_known_issue expect_status 0
  expect_equal "leaves of the $format tree" 512000 "$(grep -o tile_ tree | wc -l)"
done
