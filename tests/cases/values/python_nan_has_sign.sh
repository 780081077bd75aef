#!/bin/bash
# A Python float that became NaN by arithmetic has its sign bit set on x86-64. It is shown as `nan`, as Python prints
# it.
. "$CASE_COMMON"
trigger=1
expression='float("nan")'
((!trigger)) || expression='float("inf") - float("inf")'
start_job 1 python3 -c "import time; loss = $expression; print(loss, flush=True); time.sleep(600)" > printed
wait_until has_lines 1 printed
start_session
run_tgfs read jobs/job/0/globals/loss
expect_equal loss "$(cat printed)" "$output"
