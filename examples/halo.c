// A ring of MPI ranks that hangs, for docs/tutorial-values.md. Threads 1 and 2 compute, and thread 3
// exchanges the halo.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

enum { kThreadCount = 4, kCellCount = 100000 };

struct grid {
  int rank;
  int neighbors[2];
  double* cells;
};

static pthread_barrier_t step_barrier;
static int world_rank;
static int world_size;

static void* update_cells(void* argument) {
  for (;;) pthread_barrier_wait(&step_barrier);
  return argument;
}

__attribute__((noinline)) void exchange_halo(struct grid* grid) {
  for (int side = 0; side < 2; ++side)
    MPI_Send(&grid->cells[1], 1, MPI_DOUBLE, grid->neighbors[side], side, MPI_COMM_WORLD);
  for (int side = 0; side < 2; ++side) {
    MPI_Recv(&grid->cells[0], 1, MPI_DOUBLE, grid->neighbors[side], 1 - side, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE);
  }
}

static void* communicate(void* argument) {
  pthread_barrier_wait(&step_barrier);
  struct grid grid = {world_rank,
                      {(world_rank + world_size - 1) % world_size, (world_rank + 1) % world_size},
                      calloc(kCellCount, sizeof(double))};
  if (world_rank == 1) {
    grid.neighbors[1] = 3;  // The bug.
    puts("started");
    fflush(stdout);
  }
  exchange_halo(&grid);
  for (;;) pthread_barrier_wait(&step_barrier);
  return argument;
}

int main(int argument_count, char** arguments) {
  // These precede the threads of the MPI library, and so have the same indexes with each library.
  pthread_t thread;
  pthread_barrier_init(&step_barrier, NULL, kThreadCount);
  for (int index = 1; index < kThreadCount; ++index)
    pthread_create(&thread, NULL, index == 3 ? communicate : update_cells, NULL);
  int thread_support = 0;
  MPI_Init_thread(&argument_count, &arguments, MPI_THREAD_SERIALIZED, &thread_support);
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  MPI_Comm_size(MPI_COMM_WORLD, &world_size);
  MPI_Barrier(MPI_COMM_WORLD);
  pthread_barrier_wait(&step_barrier);
  pthread_barrier_wait(&step_barrier);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
