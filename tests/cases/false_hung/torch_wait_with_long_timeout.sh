#!/bin/bash
# Rank 0 waits 15 min for an optional key of PyTorch's store, while rank 1 waits in a barrier. The job is not `hung`.
# With trigger=0 rank 0 waits for a threading.Event.
# conda: python=3.12 pytorch-cpu numpy
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import contextlib, datetime, sys, threading
import torch.distributed as distributed

distributed.init_process_group("gloo")
open(f"ready.{distributed.get_rank()}", "w").close()
if distributed.get_rank() == 0 and sys.argv[1] == "1":
    with contextlib.suppress(RuntimeError):
        distributed.distributed_c10d._get_default_store().wait(["optional"], datetime.timedelta(seconds=900))
elif distributed.get_rank() == 0:
    threading.Event().wait(900)
distributed.barrier()
END
for rank in 0 1; do
  start_torch_rank $rank 2 GLOO_SOCKET_IFNAME=lo "$CASE_CONDA_PREFIX/bin/python" train.py $trigger 2> /dev/null
done
wait_until has_files 2 'ready.*'
start_session
run_tgfs diagnose
expect_output '^undetermined'
