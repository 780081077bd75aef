// Relaxes a ring of cells across the ranks, and prints a checksum of each phase.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kCellCount = 1 << 16, kPhaseCount = 4 };

static double cells[kCellCount];
static double neighbor_cells[kCellCount];

int main(int argument_count, char** arguments) {
  const int step_count = atoi(arguments[1]);
  int rank = 0;
  int size = 0;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int index = 0; index < kCellCount; ++index) cells[index] = (index * 7 + rank * 13) % 101;
  for (int phase = 0; phase < kPhaseCount; ++phase) {
    double checksum = 0;
    for (int step = 0; step < step_count; ++step) {
      MPI_Sendrecv(cells, kCellCount, MPI_DOUBLE, (rank + 1) % size, 0, neighbor_cells, kCellCount,
                   MPI_DOUBLE, (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      for (int index = 0; index < kCellCount; ++index) {
        cells[index] = 0.9 * cells[index] + 0.1 * neighbor_cells[(index + 1) % kCellCount];
        checksum += cells[index] * (index % 17);
      }
    }
    MPI_Allreduce(MPI_IN_PLACE, &checksum, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0) printf("%a\n", checksum);
  }
  MPI_Finalize();
  return 0;
}
