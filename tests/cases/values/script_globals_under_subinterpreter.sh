#!/bin/bash
# The main thread runs code in a subinterpreter, which has its own, empty `__main__`. `globals/NAME` and `variables`
# still have the main script's globals.
# conda: python=3.14
. "$CASE_COMMON"
cat > train.py << 'END'
from concurrent import interpreters
epoch_index = 12
interpreters.create().exec("import time; print('ready', flush=True); time.sleep(600)")
END
start_job 1 "$CASE_CONDA_PREFIX/bin/python" train.py > ready
wait_until has_lines 1 ready
wait_until_idle
start_session
read_stacks --lines
expect_output '<module> at train.py:3;Interpreter\.exec'
run_tgfs read jobs/job/0/globals/epoch_index
expect_output '^12$'
run_tgfs read jobs/job/0/variables
expect_output '^epoch_index: 12$'
