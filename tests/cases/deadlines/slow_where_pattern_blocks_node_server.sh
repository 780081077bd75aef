#!/bin/bash
# One client applies a `where` pattern that takes RE2 about 2 s for each MB to 2 MB of distinct stacks. Its read and
# another client's `resume` both succeed. With trigger=0 the same pattern searches a file with the same lines.
trigger=1
. "$CASE_COMMON"
mkdir logs
python3 - << 'END'
import json, random
generator = random.Random(1)
words = "std vector allocator Kokkos View double const Layout unsigned long Mesh Cell Functor Policy Range".split()
frames = [" ".join(generator.choices([*words, "{rank}"], k=generator.randint(20, 90))) for _ in range(50)]
job = {"name": "sim", "rank_count": 129, "placement": ["0-127", "128"], "stacks": [{"ranks": "0-128", "frames": frames}]}
json.dump({"node_count": 2, "jobs": [job]}, open("workload.json", "w"))
open("logs/stacks", "w").writelines(frame.replace("{rank}", str(rank)) + "\n" for rank in range(128) for frame in frames)
END
start_session --workload workload.json --export logs=logs
pattern='\b\w+\b.{0,400}\bMPI_Wait'
path="nodes/@sim0:filter=count:timeout=40s:pattern=$pattern/files/logs/stacks"
if ((trigger)); then path="jobs/sim/@all:filter=count:timeout=40s:where=stack!~$pattern/stack"; fi
{ tgfs read "$path" > read.txt 2>&1 || true; touch read_has_ended; } &
until [[ -e read_has_ended ]]; do
  run_tgfs write jobs/sim/@all/ctl resume
  expect_status 0
done
run_command cat read.txt
expect_output '^complete'
