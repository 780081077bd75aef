#!/bin/bash
# Two jobs of MPICH 5 connect, merge their intercommunicator and free it. Rank 0 of the first job awaits the result that the
# second job computes, and its rank 1 waits in a barrier. The first job is not `hung`. trigger=0 keeps the intercommunicator.
# conda: mpich=5
. "$CASE_COMMON"
trigger=1
export MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp FI_TCP_IFACE=lo
compile_c solver -g -DTRIGGER=$trigger -I"$CASE_CONDA_PREFIX/include" -L"$CASE_CONDA_PREFIX/lib" -lmpi \
  -Wl,-rpath,"$CASE_CONDA_PREFIX/lib" << 'END'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  char port[MPI_MAX_PORT_NAME];
  const int is_worker = argument_count > 1;
  int rank, result;
  MPI_Comm peers, merged;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (is_worker) {
    MPI_Comm_connect(arguments[1], MPI_INFO_NULL, 0, MPI_COMM_WORLD, &peers);
  } else {
    if (rank == 0) { MPI_Open_port(MPI_INFO_NULL, port); symlink(port, "port"); }
    MPI_Comm_accept(port, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &peers);
  }
  MPI_Intercomm_merge(peers, is_worker, &merged);
  if (TRIGGER) MPI_Comm_free(&peers);
  puts("ready"); fflush(stdout);
  for (volatile double value = 0.3; is_worker;) value = 3.9 * value * (1 - value);
  if (rank == 0) MPI_Recv(&result, 1, MPI_INT, 2, 0, merged, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
}
END
start_session
"$CASE_CONDA_PREFIX/bin/mpiexec.hydra" -n 2 ./solver > ready &
wait_until test -L port
job_name=$(tgfs ls jobs | sort | head -1)
"$CASE_CONDA_PREFIX/bin/mpiexec.hydra" -n 1 ./solver "$(readlink port)" > /dev/null &
wait_until has_lines 2 ready
run_tgfs diagnose "$job_name"
expect_output '^stalled'
