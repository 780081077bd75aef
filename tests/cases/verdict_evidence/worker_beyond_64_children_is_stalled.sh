#!/bin/bash
# A rank runs a multiprocessing.Pool of 96 workers, the default on a node with 96 CPUs. Its last task computes in worker
# 90, and the other workers are idle. The job is `progressing` or `undetermined`, and `tgfs watch --exit-on stalled`
# does not exit with 5. With trigger=0 that task is in worker 3.
. "$CASE_COMMON"
trigger=1
cat > sweep.py << EOF
import math, multiprocessing
WORKER_COUNT = 96
barrier = multiprocessing.Barrier(WORKER_COUNT)
def run_task(_):
    barrier.wait()  # Each worker takes one task.
    if not multiprocessing.current_process().name.endswith("-$((trigger ? 90 : 3))"): return 0
    print("ready", flush=True)
    total = 0.0
    for index in range(10**10): total += math.sin(index)
with multiprocessing.Pool(WORKER_COUNT) as pool: pool.map(run_task, range(WORKER_COUNT), 1)
EOF
start_job 1 python3 sweep.py > log
wait_until has_lines 1 log
sleep 1
start_session
run_tgfs diagnose
diagnosis=$output
run_command timeout 15 tgfs watch --after 5s --exit-on stalled
expect_status 124
output=$diagnosis
expect_output '^(progressing|undetermined)'
