// An MPI program that hangs. Run it with at least 4 ranks:
//
//   mpicc -g -O2 -o ring examples/ring.c
//   mpirun -n 8 ./ring
//
// Rank 1 spins before it sends its halo, its two neighbors wait for that halo, and all other ranks wait in
// the barrier.
#include <mpi.h>
#include <stdio.h>
#include <sys/prctl.h>

enum { kCellCount = 64, kLeftwardTag = 0, kRightwardTag = 1 };

// The first and last elements are the halo: copies of the neighbors' boundary cells.
static double cells[kCellCount + 2];
static volatile int is_boundary_ready = 0;

static void update_cells(int rank) {
  for (int index = 1; index <= kCellCount; ++index) {
    cells[index] = rank * kCellCount + index;
  }
  // The bug: rank 1 never marks its boundary as ready.
  if (rank != 1) {
    is_boundary_ready = 1;
  }
}

// Not inlined, so that stacks without line information show it too.
__attribute__((noinline)) void exchange_halo(int rank, int rank_count) {
  const int left = (rank + rank_count - 1) % rank_count;
  const int right = (rank + 1) % rank_count;
  double* first_cell = &cells[1];
  double* last_cell = &cells[kCellCount];
  MPI_Request requests[4];
  MPI_Status statuses[4];

  // Receive the neighbors' boundary cells.
  MPI_Irecv(first_cell - 1, 1, MPI_DOUBLE, left, kRightwardTag, MPI_COMM_WORLD, &requests[0]);
  MPI_Irecv(last_cell + 1, 1, MPI_DOUBLE, right, kLeftwardTag, MPI_COMM_WORLD, &requests[1]);

  // clang-format off
  while (!is_boundary_ready) {}
  // clang-format on

  MPI_Isend(first_cell, 1, MPI_DOUBLE, left, kLeftwardTag, MPI_COMM_WORLD, &requests[2]);
  MPI_Isend(last_cell, 1, MPI_DOUBLE, right, kRightwardTag, MPI_COMM_WORLD, &requests[3]);
  MPI_Waitall(4, requests, statuses);
}

int main(int argc, char** argv) {
  // Lets this user's debuggers attach where Yama restricts ptrace, as on Ubuntu.
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);

  int rank = 0;
  int rank_count = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  if (rank == 0) {
    printf("ring: %d ranks started\n", rank_count);
    fflush(stdout);
  }

  update_cells(rank);
  exchange_halo(rank, rank_count);
  MPI_Barrier(MPI_COMM_WORLD);

  MPI_Finalize();
  return 0;
}
