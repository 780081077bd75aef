#!/bin/bash
# The only job, of MPICH 5 over OFI, has an idle intercommunicator between its own two ranks. Both ranks wait for a message
# on MPI_COMM_WORLD, so the job is `stalled`. trigger=0 omits the intercommunicator.
# MPIR_CVAR_NOLOCAL selects the transport of ranks on different hosts.
# conda: mpich=5
. "$CASE_COMMON"
trigger=1
export MPIR_CVAR_NOLOCAL=1 MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp FI_TCP_IFACE=lo
compile_c solver -g -DTRIGGER=$trigger -I"$CASE_CONDA_PREFIX/include" -L"$CASE_CONDA_PREFIX/lib" -lmpi \
  -Wl,-rpath,"$CASE_CONDA_PREFIX/lib" << 'END'
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>
int main(void) {
  int rank, value;
  MPI_Comm peers;
  MPI_Request request;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (TRIGGER) MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, 1 - rank, 7, &peers);
  close(creat(rank ? "ready.1" : "ready.0", 0644));
  MPI_Irecv(&value, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}
END
start_session
"$CASE_CONDA_PREFIX/bin/mpiexec.hydra" -n 2 ./solver &
wait_until has_files 2 'ready.*'
run_tgfs diagnose
expect_output '^stalled'
expect_output '^Suspect 1  \[2 ranks: 0-1\]'
