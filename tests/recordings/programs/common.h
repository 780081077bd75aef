// The `main` of each MPI program: it calls the function that its argument names.
#include <dlfcn.h>
#include <fcntl.h>
#include <math.h>
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD

static int rank;
static int rank_count;
static int item;

static inline pthread_t start_thread(void* (*function)(void*)) {
  pthread_t thread;
  pthread_create(&thread, NULL, function, NULL);
  return thread;
}

#define SEND(peer, tag) MPI_Send(&rank, 1, MPI_INT, peer, tag, WORLD)
#define RECEIVE(peer, tag) MPI_Recv(&item, 1, MPI_INT, peer, tag, WORLD, MPI_STATUS_IGNORE)

int main(int argument_count, char** arguments) {
  int thread_level;
  MPI_Init_thread(&argument_count, &arguments,
                  strstr(arguments[1], "thread") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &thread_level);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &rank_count);
  MPI_Barrier(WORLD);
  char path[32];
  sprintf(path, "ready.%d", rank);
  close(creat(path, 0644));
  ((void (*)(void))dlsym(RTLD_DEFAULT, arguments[1]))();
  MPI_Finalize();
}
