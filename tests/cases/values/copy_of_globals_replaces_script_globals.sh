#!/bin/bash
# A script runs code with `exec` in a dictionary that it made from its globals earlier. `globals/step` and `variables`
# give the script's own `step`, not the stale copy. With trigger=0 the dictionary has no `__name__`.
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import sys, time
step = 1
namespace = {"scale": 2, **globals()}
if sys.argv[1] == "0": del namespace["__name__"]
step = 500
exec("open('ready', 'w').close(); time.sleep(600)", namespace)
END
start_job 1 python3 train.py "$trigger"
wait_until has_files 1 ready
start_session
run_tgfs read jobs/job/0/globals/step
expect_equal 'step of the script' 500 "$output"
run_tgfs read jobs/job/0/variables
expect_output '^step: 500$'
