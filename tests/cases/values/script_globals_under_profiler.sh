#!/bin/bash
# A script runs under `python3 -m cProfile`. Its `__name__` is `__main__`, so its globals are in `variables` and in
# `globals/`, and ENOENT is only for an unknown name. With trigger=0 it runs directly.
. "$CASE_COMMON"
trigger=1
profiler_options=()
if ((trigger)); then profiler_options=(-m cProfile); fi
cat > train.py << 'END'
import time
global_step = 41
print("started", flush=True)
time.sleep(60)
END
start_job 1 python3 "${profiler_options[@]}" train.py > log
wait_until has_lines 1 log
start_session
run_tgfs read jobs/job/0/globals/global_step
expect_output '^41$'
run_tgfs read jobs/job/0/variables
expect_output '^global_step: 41$'
