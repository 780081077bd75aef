#!/bin/bash
# Two reports list both ranks as moved between the same two stacks, so `--compare` does not list them as unmoved.
. "$CASE_COMMON"
trigger=1
cat > workload.json << 'END'
{"node_count": 1, "jobs": [{"name": "job", "rank_count": 2, "placement": "block", "stacks": [
  {"ranks": "0", "frames": ["main", "compute"]}, {"ranks": "1", "frames": ["main", "exchange"]}]}]}
END
start_session --workload workload.json
if ((trigger)); then
  while sleep 0.02; do tgfs write jobs/job/@all/ctl step > /dev/null; done &
fi
for name in earlier later; do
  tgfs stacks --samples $((trigger ? 50 : 1)) --interval 20ms --format json > $name.json
  tgfs write jobs/job/@all/ctl step
done
run_tgfs stacks --load later.json --compare earlier.json --format json
expect_output '"unmoved": ""'
