#!/bin/bash
# Each rank is a one-file PyInstaller program, whose bootloader waits for a child. The children are the ranks, and
# have Python frames and variables.
# conda: python=3.12 pyinstaller
# timeout: 240
. "$CASE_COMMON"
cat > train.py << 'END'
import os, signal
def load_batch(step): signal.pause()
def reduce_gradients(step): signal.pause()
rank = int(os.environ["PMI_RANK"])
print(rank, os.getpid(), flush=True)
load_batch(7) if rank == 1 else reduce_gradients(8)
END
"$CASE_CONDA_PREFIX/bin/python" -m PyInstaller --onefile train.py 2> build.log
start_job 3 dist/train >> pids
wait_until has_lines 3 pids
wait_until_idle
start_session
expect_ranks $(sort pids | cut -d' ' -f2)
read_stacks --lines
expect_output 'load_batch at train.py:2;.* 1$'
expect_output 'reduce_gradients at train.py:3;.* 2$'
run_tgfs read jobs/job/1/variables
expect_output '^load_batch\.step: 7$'
