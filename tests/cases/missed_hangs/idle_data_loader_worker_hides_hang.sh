#!/bin/bash
# Rank 1 deadlocks in its training loop, and rank 0 waits in a barrier. The idle worker of its DataLoader only renews its
# wait every 5 s. `tgfs watch` reports the hang, as 0.3.0 does. With trigger=0 the loader has no worker.
# conda: python=3.12 pytorch-cpu numpy
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import sys, threading
import torch.distributed as distributed
from torch.utils import data

distributed.init_process_group("gloo")
for batch in data.DataLoader(range(99), num_workers=int(sys.argv[1])):
    open(f"ready.{distributed.get_rank()}", "w").close()
    if distributed.get_rank() == 1:
        threading.Event().wait()
    distributed.barrier()
END
for rank in 0 1; do
  start_torch_rank $rank 2 GLOO_SOCKET_IFNAME=lo "$CASE_CONDA_PREFIX/bin/python" train.py $trigger > /dev/null 2>&1
done
wait_until has_files 2 'ready.*'
wait_until_idle
start_session
run_command timeout 25 tgfs watch --exit-on stalled --after 6s
expect_status 5
