#!/bin/bash
# Two jobs of MPICH 5 connect with MPI_Comm_connect. One waits in a barrier of the intercommunicator while the other computes.
# A wait on an intercommunicator is not `hung`. With trigger=0 the first job starts the second with MPI_Comm_spawn.
# conda: mpich=5
. "$CASE_COMMON"
trigger=1
export MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp FI_TCP_IFACE=lo
compile_c solver -g -DTRIGGER=$trigger -I"$CASE_CONDA_PREFIX/include" -L"$CASE_CONDA_PREFIX/lib" -lmpi \
  -Wl,-rpath,"$CASE_CONDA_PREFIX/lib" << 'END'
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  char port[MPI_MAX_PORT_NAME];
  MPI_Comm peers;
  MPI_Init(0, 0);
  MPI_Comm_get_parent(&peers);
  const int is_worker = argument_count > 1 || peers != MPI_COMM_NULL;
  if (!TRIGGER) {
    if (!is_worker) MPI_Comm_spawn("./solver", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &peers, MPI_ERRCODES_IGNORE);
  } else if (!is_worker) {
    MPI_Open_port(MPI_INFO_NULL, port);
    symlink(port, "port");
    MPI_Comm_accept(port, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &peers);
  } else {
    MPI_Comm_connect(arguments[1], MPI_INFO_NULL, 0, MPI_COMM_WORLD, &peers);
  }
  close(creat("started", 0644));
  for (volatile double value = 0.3; is_worker;) value = 3.9 * value * (1 - value);
  MPI_Barrier(peers);
}
END
start_session
"$CASE_CONDA_PREFIX/bin/mpiexec.hydra" -n 1 ./solver &
wait_until eval 'test -L port || test -e started'
job_name=$(tgfs ls jobs | sort | head -1)
((!trigger)) || "$CASE_CONDA_PREFIX/bin/mpiexec.hydra" -n 1 ./solver "$(readlink port)" &
wait_until test -e started
run_tgfs diagnose "$job_name"
expect_output '^stalled'
