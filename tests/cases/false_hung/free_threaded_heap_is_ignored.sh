#!/bin/bash
# A free-threaded Python rank maps 500 short tasks over a multiprocessing pool. The position in the list of tasks is
# only in the heap. The job ends by itself, so it is not `hung`. With trigger=0 the interpreter has a GIL.
# conda: python-freethreading=3.13
. "$CASE_COMMON"
trigger=1
cat > tasks.py << 'END'
import multiprocessing, time

with multiprocessing.get_context("fork").Pool(1) as pool:
    open("ready", "w").close()
    pool.map(time.sleep, [0.02] * 500, chunksize=500)
END
if ((trigger)); then interpreter=$CASE_CONDA_PREFIX/bin/python; else interpreter=python3; fi
start_job 1 "$interpreter" tasks.py
wait_until has_files 1 ready
start_session
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
