// Rank 1 fails as the symbolic link of its argument says, once that exists. The others wait for it.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

volatile int* volatile missing_cell;

__attribute__((noinline)) void update_halo(const char* failure) {
  if (strcmp(failure, "fault") == 0) *missing_cell = 1;
  if (strcmp(failure, "abort") == 0) MPI_Abort(MPI_COMM_WORLD, 9);
  exit(1);
}

int main(int argument_count, char** arguments) {
  int rank;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char failure[16] = "";
  while (rank == 1 && readlink(arguments[1], failure, sizeof failure - 1) < 0) usleep(10000);
  if (rank == 1) update_halo(failure);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
