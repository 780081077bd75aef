#!/bin/bash
# Workers of MPI_Comm_spawn that wait while their manager computes are not `hung`.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -O2 -DSPAWNS=$trigger -lm << 'END'
#include <math.h>
#include <mpi.h>
#include <stdio.h>
int main(int argument_count, char** arguments) {
  int rank;
  double sum = 0;
  MPI_Comm parent, communicator = MPI_COMM_WORLD;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_get_parent(&parent);
  const int is_manager = parent == MPI_COMM_NULL && rank == 0;
  if (parent != MPI_COMM_NULL) communicator = parent;
  if (is_manager) {
    if (SPAWNS)
      MPI_Comm_spawn(arguments[0], MPI_ARGV_NULL, 2, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &communicator, MPI_ERRCODES_IGNORE);
    puts("started"); fflush(stdout);
    const double start_time = MPI_Wtime();
    for (long index = 0; index % 100000 != 0 || MPI_Wtime() < start_time + 12; ++index) sum += sin(index);
  }
  MPI_Bcast(&sum, 1, MPI_DOUBLE, SPAWNS && is_manager ? MPI_ROOT : 0, communicator);
  if (SPAWNS) MPI_Comm_disconnect(&communicator);
  MPI_Finalize();
}
END
OMPI_MCA_btl=self,vader,tcp OMPI_MCA_btl_tcp_if_include=lo mpirun.openmpi -n $((trigger ? 1 : 3)) ./program > log &
launcher_pid=$!
wait_until has_lines 1 log
start_session
run_tgfs watch --after 4s
wait $launcher_pid
expect_status 0
