#!/bin/bash
# Two ranks do equal work. Rank 1 then sleeps for several times as long, as for a slow server, and rank 0 waits for it
# with mpi4py's `while not request.Test()`. `tgfs profile` names rank 1 or nobody, but not the waiting rank 0. With
# trigger=0 rank 0 waits in `request.Wait()`.
# conda: python=3.12 openmpi mpi4py
# exclusive: yes
. "$CASE_COMMON"
trigger=1
cat > solver.py << EOF
import math, time
from mpi4py import MPI
def compute():
    total = 0.0
    for index in range(100000): total += math.sin(index)
def wait_for_ranks():
    request = MPI.COMM_WORLD.Ibarrier()
    if not $trigger: request.Wait()
    while not request.Test(): pass
print("ready", flush=True)
while True:
    compute()
    if MPI.COMM_WORLD.rank == 1: time.sleep(0.04)
    wait_for_ranks()
EOF
export PATH=$CASE_CONDA_PREFIX/bin:$PATH OMPI_MCA_btl=self,sm OMPI_MCA_pml=ob1
mpirun --oversubscribe --bind-to none -n 2 python solver.py > log &
wait_until has_lines 2 log
start_session
for _ in 1 2; do
  run_tgfs profile
  expect_status 0
  reject_output '^The others wait for rank 0 '
done
