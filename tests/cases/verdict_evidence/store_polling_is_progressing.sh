#!/bin/bash
# PyTorch's rank 2 blocks for ever before it increments a counter in the job's store. The other ranks poll that counter,
# as a store-based barrier does, and always get the same value. The verdict is `stalled`, and `watch` reports it. With
# trigger=0 they poll for a file.
# conda: python=3.12 pytorch-cpu numpy
. "$CASE_COMMON"
trigger=1
cat > train.py << EOF
import os, threading, time
import torch.distributed as dist
dist.init_process_group("gloo")
store = dist.distributed_c10d._get_default_store()
def count_arrivals():
    return store.add("arrival_count", 0) if $trigger else os.path.exists("arrived")
dist.barrier()
print("ready", flush=True)
if dist.get_rank() == 2: threading.Event().wait()
store.add("arrival_count", 1)
while count_arrivals() < dist.get_world_size(): time.sleep(0.01)
EOF
GLOO_SOCKET_IFNAME=lo OMP_NUM_THREADS=1 "$CASE_CONDA_PREFIX/bin/torchrun" --nproc-per-node 4 --master-addr 127.0.0.1 train.py > log 2> errors &
wait_until has_lines 4 log
start_session
for _ in 1 2 3; do
  run_tgfs diagnose
  expect_output '^stalled'
done
run_command timeout 25 tgfs watch --after 8s --exit-on stalled
expect_status 5
