#!/bin/bash
# The only unfinished task of a dask-mpi job waits forever for a lock, and the client waits for its result. Only Dask's
# heartbeats run. The verdict is `hung` or `undetermined`, but not `progressing`. With trigger=0 the task computes, and
# the verdict is `progressing`.
# conda: python=3.13 openmpi=5 mpi4py h5py=*=mpi_openmpi* petsc4py dask-mpi
# timeout: 150
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
export PATH=$CASE_CONDA_PREFIX/bin:$PATH OMPI_MCA_btl=self,sm OMP_NUM_THREADS=1
cat > pipeline.py << END
import threading
from dask_mpi import initialize
from distributed import Client
initialize(interface="lo", dashboard=False, nthreads=1)
def load_block(index):
    if index == 5:
        print("started", flush=True)
        if not $trigger: return sum(value ** 0.5 for value in range(10 ** 10))
        lock = threading.Lock()
        lock.acquire()
        lock.acquire()
    return index
client = Client()
client.wait_for_workers(2)
client.gather(client.map(load_block, range(8)))
END
mpirun --oversubscribe --bind-to none -n 4 python pipeline.py > log 2> errors &
poll_until 90 has_lines 1 log
sleep 3
start_session
run_tgfs diagnose
if ((trigger)); then check_known_issue reject_output '^progressing'; else expect_output '^progressing'; fi
