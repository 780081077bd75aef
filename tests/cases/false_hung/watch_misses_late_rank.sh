#!/bin/bash
# Rank 0's wrapper starts its program 1 s late, which then computes while rank 1 waits for its result. `tgfs watch`
# does not report a stall, and exits with status 0 at the job's end.
# With trigger=0 rank 0 starts before the watch.
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import os, time
if os.environ["RANK"] == "0":
    value = 0.3
    while time.process_time() < 7:
        value = 3.9 * value * (1 - value)
open("result", "w" if os.environ["RANK"] == "0" else "r")
END
mkfifo result
start_session
start_torch_rank 1 2 bash -c 'python3 train.py; true'
start_torch_rank 0 2 bash -c "sleep $trigger; python3 train.py; true"
sleep 0.3
run_tgfs watch --after 5s --exit-on stalled
expect_status 0
