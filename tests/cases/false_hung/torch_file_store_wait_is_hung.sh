#!/bin/bash
# Rank 0 waits 30 s for an optional key of a FileStore and then goes on, while rank 1 waits in a barrier. A timeout that
# outlasts the observation is not `hung`. With trigger=0 the store is a HashStore.
# conda: python=3.12 pytorch-cpu numpy
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import contextlib, datetime, sys
import torch.distributed as distributed

distributed.init_process_group("gloo")
store = distributed.FileStore("store", -1) if sys.argv[1] == "1" else distributed.HashStore()
open(f"ready.{distributed.get_rank()}", "w").close()
if distributed.get_rank() == 0:
    with contextlib.suppress(RuntimeError):
        store.wait(["optional"], datetime.timedelta(seconds=30))
distributed.barrier()
END
for rank in 0 1; do
  start_torch_rank $rank 2 GLOO_SOCKET_IFNAME=lo "$CASE_CONDA_PREFIX/bin/python" train.py $trigger > /dev/null 2>&1
done
wait_until has_files 2 'ready.*'
run_tgfs stacks --samples 10 --interval 300ms
expect_output '^(progressing|undetermined)'
