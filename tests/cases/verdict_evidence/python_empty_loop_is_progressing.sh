#!/bin/bash
# Rank 1 spins in Python's `while True: pass`, which neither counts nor computes, and the other ranks wait in a barrier.
# The verdict is `stalled` with rank 1 as the suspect, and `tgfs watch --exit-on stalled` exits with 5. With trigger=0
# the loop tests a variable that never changes.
# conda: python=3.12 openmpi mpi4py
. "$CASE_COMMON"
trigger=1
condition='not is_ready'
((trigger == 0)) || condition=True
cat > solver.py << EOF
from mpi4py import MPI
def wait_for_input():
    is_ready = False
    while $condition: pass
print("ready", flush=True)
if MPI.COMM_WORLD.rank == 1: wait_for_input()
MPI.COMM_WORLD.Barrier()
EOF
export PATH=$CASE_CONDA_PREFIX/bin:$PATH OMPI_MCA_btl=self,sm OMPI_MCA_pml=ob1
mpirun --oversubscribe --bind-to none -n 3 python solver.py > log &
wait_until has_lines 3 log
start_session
run_tgfs diagnose
diagnosis=$output
run_command timeout 20 tgfs watch --after 4s --exit-on stalled
output=$diagnosis
expect_output '^stalled'
expect_output '^Suspect 1 +\[1 rank: 1\]'
expect_status 5
