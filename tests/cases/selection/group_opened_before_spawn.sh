#!/bin/bash
# A group is selected after a Slurm task has imported torch, but before torch.multiprocessing.spawn has started the worker
# that is the rank. The group then neither shows the parent's variables nor stops the parent as that rank.
# user: root
# conda: python=3.12 pytorch-cpu numpy
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import os, time, torch.multiprocessing
step = -1
def run_worker(index):
    global step
    step = 5
    os.environ.update(MASTER_ADDR="localhost", MASTER_PORT="29500", RANK="0", WORLD_SIZE="1")
    open("worker_is_ready", "w")
    time.sleep(600)
if __name__ == "__main__":
    open("parent_is_ready", "w")
    while not os.path.exists("should_spawn"): time.sleep(0.05)
    torch.multiprocessing.spawn(run_worker, nprocs=1)
END
start_worker() { touch should_spawn; wait_until has_files 1 worker_is_ready; sleep 0.5; }
start_process SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_PROCID=0 SLURM_NTASKS=1 "$CASE_CONDA_PREFIX/bin/python" train.py
wait_until has_files 1 parent_is_ready
((trigger)) || start_worker
start_mounted_session
mkdir mnt/groups/train
echo jobs/7.0/@all > mnt/groups/train/select
start_worker
run_tgfs write groups/train/@all/ctl stop
expect_equal "state of the parent after <$output>" S "$(get_settled_states "${rank_pids[0]}")"
run_tgfs read groups/train/@all/globals/step
reject_output '^ +-1$'
