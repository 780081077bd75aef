// Usage: healthy_job SECONDS OUTPUT_PATH. Writes the steps a second to OUTPUT_PATH.
// Each short step ends in a reduction, so a pause of any rank delays all ranks.
#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kCellCount = 16384 };

static double cells[kCellCount];

int main(int argument_count, char** arguments) {
  int rank;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const double duration_s = atof(arguments[1]);
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  double elapsed_s = 0;
  long step_count = 0;
  for (; elapsed_s < duration_s; ++step_count) {
    for (int cell = 1; cell < kCellCount; ++cell)
      cells[cell] = sqrt(cells[cell - 1] + cells[cell] + elapsed_s);
    elapsed_s = MPI_Wtime() - start_time;
    MPI_Allreduce(MPI_IN_PLACE, &elapsed_s, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  }
  if (rank == 0) {
    FILE* output = fopen(arguments[2], "w");
    fprintf(output, "%f\n", (double)step_count / elapsed_s);
    fclose(output);
  }
  return MPI_Finalize();
}
