#!/bin/bash
# Under `python -m cProfile`, the script's globals are found also while the script is inside one of its own functions.
# With trigger=0 it waits at module level.
. "$CASE_COMMON"
trigger=1
cat > train.py << END
import time
global_step = 41
def wait_for_batch():
    open("ready", "w").close()
    time.sleep(600)
if $trigger:
    wait_for_batch()
open("ready", "w").close()
time.sleep(600)
END
start_rank 0 1 python3 -m cProfile train.py
wait_until has_files 1 ready
start_session
run_tgfs read jobs/job/0/globals/global_step
expect_output '^41$'
