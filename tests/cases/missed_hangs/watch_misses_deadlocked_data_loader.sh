#!/bin/bash
# A worker of rank 1's DataLoader deadlocks, and rank 0 waits in a barrier. The loader renews its wait every 5 s, so any
# real `--after` spans a renewal. `tgfs watch` reports the stall. With trigger=0 it has one wait
# of two hours.
# conda: python=3.12 pytorch-cpu numpy
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import sys, threading
import torch.distributed as distributed
from torch.utils import data

class Samples(data.Dataset):
    def __len__(self):
        return 9
    def __getitem__(self, index):
        open("ready", "w").close()
        threading.Event().wait()

distributed.init_process_group("gloo")
if distributed.get_rank() == 1:
    next(iter(data.DataLoader(Samples(), num_workers=1, timeout=0 if sys.argv[1] == "1" else 7200)))
distributed.barrier()
END
for rank in 0 1; do
  start_torch_rank $rank 2 GLOO_SOCKET_IFNAME=lo "$CASE_CONDA_PREFIX/bin/python" train.py $trigger > /dev/null 2>&1
done
wait_until has_files 1 ready
start_session
run_command timeout 25 tgfs watch --after 6s --exit-on stalled
expect_status 5
expect_output '^Suspect 1  \[1 rank: 1\]'
