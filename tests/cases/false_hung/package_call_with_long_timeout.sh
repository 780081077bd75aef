#!/bin/bash
# An installed package waits 15 min for an optional key of PyTorch's store. The job is not `hung`.
# With trigger=0 the package is not installed.
# conda: python=3.12 pytorch-cpu numpy
. "$CASE_COMMON"
trigger=1
if ((trigger)); then package_directory=$PWD/site-packages; else package_directory=$PWD/source; fi
mkdir "$package_directory"
cat > "$package_directory/train.py" << 'END'
import contextlib, datetime
import torch.distributed as distributed

store = distributed.HashStore()
open("ready", "w").close()
with contextlib.suppress(RuntimeError):
    store.wait(["optional"], datetime.timedelta(seconds=900))
END
start_job 1 "$CASE_CONDA_PREFIX/bin/python" "$package_directory/train.py"
wait_until has_files 1 ready
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
