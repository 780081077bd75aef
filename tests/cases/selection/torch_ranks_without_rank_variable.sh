#!/bin/bash
# Lightning's own launcher sets no RANK. On each of two nodes, the first rank starts the other.
# conda: python=3.12 pytorch-cpu numpy
# timeout: 200
. "$CASE_COMMON"
cat > train.py << 'END'
import os, signal, subprocess, sys
if "LOCAL_RANK" not in os.environ:
    os.environ.update(MASTER_ADDR="localhost", MASTER_PORT="29500", LOCAL_RANK="0", WORLD_SIZE="4")
    subprocess.Popen([sys.executable, *sys.argv], env=os.environ | {"LOCAL_RANK": "1"})
rank = 2 * int(os.environ["NODE_RANK"]) + int(os.environ["LOCAL_RANK"])
print(os.getpid(), file=open(f"pid.{rank}", "w"), flush=True)
import torch.distributed
torch.distributed.init_process_group("gloo", rank=rank, world_size=4)
open(f"ready.{rank}", "w").close()
signal.pause()
END
start_node() { start_process NODE_RANK="$1" GLOO_SOCKET_IFNAME=lo "$CASE_CONDA_PREFIX/bin/python" train.py; }
has_ranks() { [[ $(list_ranks | xargs) == "$(for rank; do echo "$rank=$(< "pid.$rank")"; done | xargs)" ]]; }
start_session
start_node 0
wait_until has_files 2 'pid.*'
wait_until has_ranks 0 1 # They wait for the other node.
start_node 1
poll_until 120 has_files 4 'ready.*'
wait_until has_ranks 0 1 2 3
run_tgfs ls jobs
expect_equal jobs torch-localhost-29500.login "$output"
