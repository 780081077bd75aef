#!/bin/bash
# Both PyTorch ranks wait in `recv`, while a thread of rank 0 sleeps before it sends. The job is not `hung`.
# With trigger=0 the main thread of rank 0 sleeps.
# conda: python=3.12 pytorch-cpu numpy
# timeout: 180
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import sys, threading, time
import torch
import torch.distributed as distributed

def send_later():
    time.sleep(600)
    distributed.send(torch.ones(1), 1)

distributed.init_process_group("gloo")
rank = distributed.get_rank()
if rank == 0:
    sender = threading.Thread(target=send_later)
    sender.start()
open(f"ready.{rank}", "w").close()
if rank == 0 and sys.argv[1] == "0":
    sender.join()
distributed.recv(torch.ones(1), 1 - rank)
END
for rank in 0 1; do
  start_torch_rank $rank 2 GLOO_SOCKET_IFNAME=lo "$CASE_CONDA_PREFIX/bin/python" train.py $trigger 2> /dev/null
done
poll_until 120 has_files 2 'ready.*'
start_session
run_tgfs diagnose
expect_output '^undetermined'
