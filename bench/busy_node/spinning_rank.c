// Usage: spinning_rank THREAD_COUNT
// Each thread spins below wait_even or wait_odd, by its rank. With USE_MPI it spins in MPI_Recv.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#ifdef USE_MPI
#include <mpi.h>
#endif

static int rank;

static void wait_forever(void) {
  dprintf(1, "ready\n");
#ifdef USE_MPI
  MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
#endif
  for (;;) {
  }
}

void wait_even(void) { wait_forever(); }
void wait_odd(void) { wait_forever(); }

void refine_level(int level) {
  volatile char cells[96] = {0};
  if (level + cells[0] > 0) refine_level(level - 1);
  rank % 2 == 0 ? wait_even() : wait_odd();
}

static void* run_thread(void* argument) {
  refine_level(38);
  return argument;
}

int main(int argument_count, char** arguments) {
#ifdef USE_MPI
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#else
  rank = atoi(getenv("PMI_RANK"));
#endif
  for (int index = 1; argument_count > 1 && index < atoi(arguments[1]); ++index) {
    pthread_t thread;
    pthread_create(&thread, NULL, run_thread, NULL);
  }
  run_thread(NULL);
}
