#!/bin/bash
# Rank 1 waits in a barrier. Rank 0 seems to be in a wait that only the ranks can end, but runs the program's own code, or
# a timer, a signal or another process can end its wait. No mode is `hung`. With trigger=0 it awaits a message, which is.
# packages: libopenmpi-dev openmpi-bin procps
# timeout: 240
. "$CASE_COMMON"
trigger=1
mkdir lib
compile_c libsolver.so -g -O2 -shared -fPIC << 'END'
void merge_values(unsigned long* input, unsigned long* output) {
  close(creat("ready", 0644));
  unsigned long hash = *input;
  for (unsigned long index = 0; index < 1000000000000; index++) hash = hash * 6364136223846793005 + index;
  *output = hash;
}
END
cp libsolver.so lib/
CC=mpicc.openmpi compile_c program -g -fopenmp -l:libevent_core-2.1.so.7 << 'END'
#include <dlfcn.h>
#include <fcntl.h>
#include <mpi.h>
#include <omp.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
void *event_base_new(void), *event_base_dispatch(void*);
int event_base_once(void*, int, short, void (*)(int), void*, const struct timeval*);
sem_t semaphore;
omp_event_handle_t task_event;
void post_semaphore(int unused) { sem_post(&semaphore); }
void fulfill_event(int unused) { omp_fulfill_event(task_event); }
int MPI_Send(const void* buffer, int count, MPI_Datatype type, int peer, int tag, MPI_Comm communicator) {
  while (access("checkpoint.done", F_OK)) usleep(100000);
  return PMPI_Send(buffer, count, type, peer, tag, communicator);
}
void await_shared_mutex(void) {
  pthread_mutex_t* mutex = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(mutex, &attributes);
  if (fork() == 0) _exit(pthread_mutex_lock(mutex));
  wait(0);
  pthread_mutex_lock(mutex);
}
void await_event_loop(void) {
  pthread_t thread;
  void* base = event_base_new();
  event_base_once(base, -1, 1, post_semaphore, 0, &(struct timeval){600});
  pthread_create(&thread, 0, event_base_dispatch, base);
  sem_wait(&semaphore);
}
void await_detached_task(void) {
  signal(SIGUSR1, fulfill_event);
#pragma omp parallel num_threads(2)
#pragma omp single
  {
    omp_event_handle_t event;
#pragma omp task detach(event)
    task_event = event;
#pragma omp taskwait
  }
}
int main(int argument_count, char** arguments) {
  const char* mode = arguments[1];
  unsigned long value = 1, result;
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sem_init(&semaphore, 0, 0);
  if (strstr(mode, ".so")) {
    MPI_Op operation;
    MPI_Op_create(dlsym(dlopen(mode, RTLD_NOW), "merge_values"), 1, &operation);
    MPI_Reduce(&value, &result, 1, MPI_UNSIGNED_LONG, operation, 0, MPI_COMM_WORLD);
  } else if (rank == 0) {
    close(creat("ready", 0644));
    if (!strcmp(mode, "wrapper")) MPI_Send(&rank, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
    if (!strcmp(mode, "shared_mutex")) await_shared_mutex();
    if (!strcmp(mode, "event_loop")) await_event_loop();
    if (!strcmp(mode, "detached_task")) await_detached_task();
    MPI_Recv(&rank, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Barrier(MPI_COMM_WORLD);
}
END
modes=(./libsolver.so:progressing ./lib/libsolver.so:stalled {wrapper,shared_mutex,event_loop,detached_task}:stalled)
((trigger)) || modes=(message:hung)
start_session
results=()
for mode in "${modes[@]%:*}"; do
  rm -f ready
  mpirun.openmpi -n 2 ./program "$mode" &
  launcher_pid=$!
  wait_until test -e ready
  sleep 0.5
  run_tgfs diagnose
  results+=("$mode:${output%%,*}")
  kill $launcher_pid
  wait $launcher_pid || true
  wait_until eval '! pgrep -x program'
done
expect_equal verdicts "${modes[*]}" "${results[*]}"
