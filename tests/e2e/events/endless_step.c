// Usage: endless_step compute|sleep|deep|poll|worker. Rank 1 never ends its step, and the others wait for it.
#include <mpi.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>

static const char* mode;
static int rank;

__attribute__((noinline)) void relax_grid(void) {
  for (volatile unsigned index = 0;; ++index) continue;
}

__attribute__((noinline)) void read_mesh(void) { sleep(3600); }

__attribute__((noinline)) void relax_large_grid(void) {
  volatile char cells[256 << 10];
  cells[0] = 0;
  if (cells[0] == 0) relax_grid();
}

__attribute__((noinline)) void* take_step(void* argument) {
  if (rank == 1 && strcmp(mode, "sleep") == 0) read_mesh();
  if (rank == 1 && strcmp(mode, "deep") == 0) relax_large_grid();
  if (rank == 1) relax_grid();
  MPI_Request request;
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  if (strcmp(mode, "poll") != 0) MPI_Wait(&request, MPI_STATUS_IGNORE);
  for (int is_done = 0; MPI_Test(&request, &is_done, MPI_STATUS_IGNORE), !is_done;) usleep(10000);
  return argument;
}

int main(int argument_count, char** arguments) {
  int thread_level;
  MPI_Init_thread(&argument_count, &arguments, MPI_THREAD_SERIALIZED, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  mode = arguments[1];
  pthread_t thread;
  if (strcmp(mode, "worker") != 0) take_step(NULL);
  pthread_create(&thread, NULL, take_step, NULL);
  pthread_join(thread, NULL);
}
