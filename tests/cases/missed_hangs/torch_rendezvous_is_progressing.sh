#!/bin/bash
# Rank 1 deadlocks before `init_process_group`, in which rank 0 polls its own TCPStore for it. Nothing advances, so the
# job is not `progressing`. With trigger=0 rank 1 deadlocks after that call.
# conda: python=3.12 pytorch-cpu numpy
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import os, sys, threading
import torch.distributed as distributed

if os.environ["RANK"] == "0" or sys.argv[1] == "0":
    distributed.init_process_group("gloo")
if os.environ["RANK"] == "1":
    open("ready", "w").close()
    threading.Event().wait()
distributed.barrier()
END
for rank in 0 1; do
  start_torch_rank $rank 2 GLOO_SOCKET_IFNAME=lo "$CASE_CONDA_PREFIX/bin/python" train.py $trigger > /dev/null 2>&1
done
wait_until has_files 1 ready
wait_until eval '[[ $(ss -Ht sport = 29500) ]]'
run_tgfs diagnose
expect_output '^stalled'
