// Usage: imbalanced_ring SLOW_RANK compute|sleep|deep. In each step, that rank takes four times as long.
#include <mpi.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

// Measures wall time, so that the ranks stay balanced on a loaded machine.
__attribute__((noinline)) void relax_grid(double seconds) {
  for (const double end_time = MPI_Wtime() + seconds; MPI_Wtime() < end_time;) {
    for (volatile int index = 0; index < 100000; ++index) continue;
  }
}

__attribute__((noinline)) void read_mesh(double seconds) { usleep(seconds * 1e6); }

__attribute__((noinline)) void relax_large_grid(double seconds) {
  volatile char cells[256 << 10];
  cells[0] = 0;
  relax_grid(seconds + cells[0]);
}

int main(int argument_count, char** arguments) {
  int rank;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  void (*work)(double) = strcmp(arguments[2], "sleep") == 0  ? read_mesh
                         : strcmp(arguments[2], "deep") == 0 ? relax_large_grid
                                                             : relax_grid;
  for (;;) {
    work(rank == atoi(arguments[1]) ? 0.4 : 0.1);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}
