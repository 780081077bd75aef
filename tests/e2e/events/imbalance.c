// Usage: imbalance MODE. In a mode that starts with `slow`, the others wait for rank 1. In the rest, for
// nobody.
#include <fcntl.h>
#include <math.h>
#include <mpi.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static const char* mode;
static int rank, rank_count;

static int is_mode(const char* name) { return strcmp(mode, name) == 0; }

// One unit takes about 10 ms.
__attribute__((noinline)) void compute(double units) {
  volatile double value = 1;
  for (long index = 0; index < units * 1.5e6; ++index) value = sqrt(value + 2);
}

__attribute__((noinline)) void read_zeros(int count) {
  static char buffer[1 << 20];
  const int file = open("/dev/zero", O_RDONLY);
  while (count-- > 0 && read(file, buffer, sizeof buffer) > 0) continue;
  close(file);
}

__attribute__((noinline)) void spin_on_clock(double seconds) {
  for (const double end_time = MPI_Wtime() + seconds; MPI_Wtime() < end_time;) continue;
}

__attribute__((noinline)) void poll_barrier(void) {
  MPI_Request request;
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  for (int is_done = 0; MPI_Test(&request, &is_done, MPI_STATUS_IGNORE), !is_done;) usleep(500);
}

static void* run_helper(void* units) {
  compute(*(double*)units);
  return NULL;
}

static int requests[2], batches[2];

static void* load_batches(void* argument) {
  const int factor = rank == 1 && mode[0] == 's' ? 4 : 1;
  // Equal loaders keep this offset, so rank 1 awaits its loader in each step, and the others await rank 1.
  if (rank == 1) usleep(200000);
  for (char byte; read(requests[0], &byte, 1) == 1; write(batches[1], &byte, 1))
    strstr(mode, "computing") ? compute(4 * factor) : (void)usleep(100000 * factor);
  return argument;
}

static void start_loader(void) {
  if (pipe(requests) != 0 || pipe(batches) != 0) abort();
  write(requests[1], "123", 3);
  pthread_t thread;
  if (strstr(mode, "thread")) {
    pthread_create(&thread, NULL, load_batches, NULL);
  } else if (fork() == 0) {
    close(requests[1]);
    _exit(load_batches(NULL) != NULL);
  }
}

__attribute__((noinline)) void await_batch(void) {
  char byte;
  if (read(batches[0], &byte, 1) != 1 || write(requests[1], &byte, 1) != 1) abort();
}

static pthread_mutex_t table_mutex = PTHREAD_MUTEX_INITIALIZER;

// It is never idle. In a mode without `slow`, all ranks hold the mutex equally long.
static void* flush_table(void* argument) {
  for (;; usleep(4000)) {
    pthread_mutex_lock(&table_mutex);
    if (rank == 1 || mode[0] != 's') strstr(mode, "computing") ? compute(6) : (void)usleep(60000);
    pthread_mutex_unlock(&table_mutex);
  }
  return argument;
}

__attribute__((noinline)) void update_table(void) {
  compute(1);
  pthread_mutex_lock(&table_mutex);
  pthread_mutex_unlock(&table_mutex);
}

static void run_step(int step) {
  const int is_slow = rank == 1;
  static double drift;
  if (strstr(mode, "loader")) return await_batch();
  if (strstr(mode, "mutex")) return update_table();
  if (is_mode("drifting")) return compute(2 * exp(drift = 0.98 * drift + 0.25 * (drand48() - 0.5)));
  if (is_mode("rotating_slowly")) return compute(time(NULL) / 4 % rank_count == rank ? 4 : 1);
  if (is_mode("random_sleep")) return compute(1), (void)usleep(10000 / sqrt(1 - drand48()));
  if (strstr(mode, "manager") && rank == 0) return;
  if (is_mode("slow_slightly")) return compute(is_slow ? 2.6 : 2);
  if (is_mode("slow_sleep")) return compute(1), (void)usleep(is_slow ? 20000 : 0);
  if (is_mode("slow_only_sleep")) return (void)usleep(is_slow ? 40000 : 20000);
  if (is_mode("slow_kernel")) return compute(1), read_zeros(is_slow ? 600 : 0);
  if (is_mode("slow_bursts")) return compute(is_slow && step % 10 == 0 ? 12 : 1);
  if (is_mode("slow_clock")) return spin_on_clock(is_slow ? 0.04 : 0.02);
  if (strstr(mode, "helper")) {
    double units = is_slow && mode[0] == 's' ? 4 : 2;
    pthread_t thread;
    pthread_create(&thread, NULL, run_helper, &units);
    return (void)pthread_join(thread, NULL);
  }
  if (is_mode("random")) return compute(-2 * log(1 - drand48()));
  if (is_mode("rotating")) return compute(step / 20 % rank_count == rank ? 4 : 1);
  if (is_mode("one_pause")) return compute(is_slow && step == 100 ? 100 : 2);
  if (is_mode("sleeping")) return compute(1), (void)usleep(10000);
  compute(is_slow && strncmp(mode, "slow", 4) == 0 ? 4 : 2);
}

static void* run_steps(void* argument) {
  for (int step = 0; step < 1000000; ++step) {
    run_step(step);
    const int is_polling = strstr(mode, "poll") && (!strstr(mode, "manager") || rank == 0);
    if (is_polling) {
      poll_barrier();
    } else {
      MPI_Request request;
      MPI_Ibarrier(MPI_COMM_WORLD, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
  }
  return argument;
}

int main(int argument_count, char** arguments) {
  int thread_level;
  MPI_Init_thread(&argument_count, &arguments, MPI_THREAD_SERIALIZED, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  mode = arguments[1];
  srand48(getpid());
  if (strstr(mode, "loader")) start_loader();
  pthread_t thread;
  if (strstr(mode, "mutex")) pthread_create(&thread, NULL, flush_table, NULL);
  if (!strstr(mode, "worker")) run_steps(NULL);
  pthread_create(&thread, NULL, run_steps, NULL);
  pthread_join(thread, NULL);
}
