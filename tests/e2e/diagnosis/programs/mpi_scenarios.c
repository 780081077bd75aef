// MPI jobs that hang or only seem to. The argument selects the scenario. A comment `at SCENARIO` marks a line
// that the diagnosis must show.
#include <fcntl.h>
#include <math.h>
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

static int rank;
static int rank_count;
static volatile double sink;

static double sum_values(double value) {
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return value;
}

static void* count_heartbeats(void* counter) {
  for (;; usleep(20000)) ++*(volatile long*)counter;
  return NULL;
}

static void run_underflowing_step(void) {
  volatile double step = rank == 2 ? 1e-300 : 0.5;
  for (double time = 1; time < 2; time += step) sink = sin(time);  // at underflowing_step
}

static void run_nan_residual(void) {
  long count = 0;
  for (double value = rank == 1 ? -1 : 1, old = 0; !(fabs(value - old) < 1e-9); ++count) {
    old = value;
    value = sqrt(value) + 1;
  }
  sink = (double)count;
}

static void run_cyclic_list(void) {
  static volatile int successors[40];
  for (int index = 0; index < 40; ++index) successors[index] = index + 1;
  successors[39] = rank == 1 ? 3 : -1;
  for (int index = 0; index >= 0;) index = successors[index];  // at cyclic_list
}

static void run_missing_file(void) {
  while (rank == 3 && access("absent", F_OK) != 0) usleep(50000);  // at missing_file
}

static void run_counted_retries(void) {
  long count = 0;
  while (rank == 3 && access("absent", F_OK) != 0 && ++count < 1000000000) usleep(50000);
  sink = (double)count;
}

static void run_long_sleep(void) {
  if (rank == 1) sleep(600);
}

static void run_file_lock(void) {
  const int descriptor = open("lock", O_CREAT | O_RDWR, 0600);
  if (rank == 2) flock(descriptor, LOCK_EX);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank != 2) flock(descriptor, LOCK_EX);
  MPI_Barrier(MPI_COMM_WORLD);  // at file_lock
}

static void run_blocked_child(void) {
  mkfifo("input", 0600);
  if (rank == 1) sink = system("cat input");  // at blocked_child
}

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void* leak_mutex(void* unused) {
  pthread_mutex_lock(&mutex);
  return unused;
}

static void run_leaked_mutex(void) {
  pthread_t thread;
  if (rank != 3) return;
  pthread_create(&thread, NULL, leak_mutex, NULL);
  pthread_join(thread, NULL);
  pthread_mutex_lock(&mutex);  // at leaked_mutex
}

static void* wait_for_semaphore(void* semaphore) {
  sem_wait(semaphore);  // at lost_wakeup
  return NULL;
}

static void run_lost_wakeup(void) {
  long heartbeat_count = 0;
  pthread_t thread;
  sem_t semaphore;
  pthread_create(&thread, NULL, count_heartbeats, &heartbeat_count);
  sem_init(&semaphore, 0, rank != 2);
  pthread_create(&thread, NULL, wait_for_semaphore, &semaphore);
  pthread_join(thread, NULL);
  sink = sum_values(1);
}

static void run_wrong_tag(void) {
  int value = 0;
  if (rank == 0) MPI_Send(&value, 1, MPI_INT, 2, 7, MPI_COMM_WORLD);
  if (rank == 2) MPI_Recv(&value, 1, MPI_INT, 0, 8, MPI_COMM_WORLD, MPI_STATUS_IGNORE);  // at wrong_tag
}

static void run_early_finalize(void) {
  if (rank == 1) exit(MPI_Finalize());  // at early_finalize
}

static void run_extra_collective(void) {
  if (rank == 3) MPI_Barrier(MPI_COMM_WORLD);  // at extra_collective
}

static void run_receive_first(void) {
  int value = 0;
  if (rank == 0) {
    MPI_Recv(&value, 1, MPI_INT, rank_count - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    sink = value;
  } else {
    MPI_Recv(&value, 1, MPI_INT, rank - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
}

static void run_stopped_rank(void) {
  if (rank == 2) raise(SIGSTOP);  // at stopped_rank
}

static void run_tested_request(void) {
  MPI_Request request;
  int is_done = 0;
  if (rank == 1) pause();  // at tested_request
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  for (long count = 0; !is_done; sink = (double)++count) MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
}

static void run_sleeping_pollers(void) {
  MPI_Request request;
  int is_done = 0;
  if (rank == 1) MPI_Barrier(MPI_COMM_WORLD);  // at sleeping_pollers
  MPI_Irecv(&is_done, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
  for (long count = 0; !is_done; sink = (double)++count, usleep(5000))
    MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
}

static void run_serial_phase(void) {
  unsigned long state = 1;
  long hit_count = 0;
  for (long index = 0; rank == 0 && index < (1L << 60); ++index) {
    state = state * 6364136223846793005UL + 1442695040888963407UL;
    hit_count += state >> 62 == 0;
  }
  sink = (double)hit_count;
}

static void run_slow_checkpoint(void) {
  static char block[1 << 15];
  const int descriptor = open("/dev/null", O_WRONLY);
  for (long index = 0; rank == 0 && index < 1000000; ++index, usleep(50000))
    sink = (double)write(descriptor, block, sizeof block);
}

static void run_only_reductions(void) {
  for (long step = 0; step < (1L << 60); ++step) sink = sum_values((double)step);
}

static void run_balanced_sleeps(void) {
  for (long step = 0; step < (1L << 60); ++step, usleep(150000)) sink = sum_values((double)step);
}

#define SCENARIO(name) \
  { #name, run_##name }
static const struct {
  const char* name;
  void (*run)(void);
} scenarios[] = {SCENARIO(underflowing_step), SCENARIO(nan_residual),     SCENARIO(cyclic_list),
                 SCENARIO(missing_file),      SCENARIO(counted_retries),  SCENARIO(long_sleep),
                 SCENARIO(file_lock),         SCENARIO(blocked_child),    SCENARIO(leaked_mutex),
                 SCENARIO(lost_wakeup),       SCENARIO(wrong_tag),        SCENARIO(early_finalize),
                 SCENARIO(extra_collective),  SCENARIO(receive_first),    SCENARIO(stopped_rank),
                 SCENARIO(tested_request),    SCENARIO(sleeping_pollers), SCENARIO(serial_phase),
                 SCENARIO(slow_checkpoint),   SCENARIO(only_reductions),  SCENARIO(balanced_sleeps)};

int main(int argument_count, char** arguments) {
  char path[32];
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  if (chdir(arguments[2]) != 0) return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  snprintf(path, sizeof path, "ready.%d", rank);
  close(creat(path, 0600));
  for (size_t index = 0; index < sizeof scenarios / sizeof *scenarios; ++index) {
    if (strcmp(scenarios[index].name, arguments[1]) == 0) scenarios[index].run();
  }
  sink = sum_values(1);
  return MPI_Finalize();
}
