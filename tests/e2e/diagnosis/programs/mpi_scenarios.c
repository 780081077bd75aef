// MPI jobs that hang or only seem to. The argument selects the scenario. A comment `at SCENARIO` marks a line
// that the diagnosis must show. Each rank signals when it enters the wait or the loop in which it stays.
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
#include <sys/time.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

static int rank;
static int rank_count;
static volatile double sink;

static void signal_if(int is_in_place) {
  char path[32];
  snprintf(path, sizeof path, "ready.%d", rank);
  if (is_in_place) close(creat(path, 0600));
}

// Returns whether this rank is `culprit`, which then signals.
static int enter_if_rank(int culprit) {
  signal_if(rank == culprit);
  return rank == culprit;
}

static double sum_values(double value) {
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return value;
}

static void* count_heartbeats(void* counter) {
  for (;; usleep(20000)) ++*(volatile long*)counter;
  return NULL;
}

static void run_underflowing_step(void) {
  volatile double step = enter_if_rank(2) ? 1e-300 : 0.5;
  for (double time = 1; time < 2; time += step) sink = sin(time);  // at underflowing_step
}

static void run_nan_residual(void) {
  long count = 0;
  for (double value = enter_if_rank(1) ? -1 : 1, old = 0; !(fabs(value - old) < 1e-9); ++count) {
    old = value;
    value = sqrt(value) + 1;
  }
  sink = (double)count;
}

static void run_cyclic_list(void) {
  static volatile int successors[40];
  for (int index = 0; index < 40; ++index) successors[index] = index + 1;
  successors[39] = enter_if_rank(1) ? 3 : -1;
  for (int index = 0; index >= 0;) index = successors[index];  // at cyclic_list
}

static void run_missing_file(void) {
  signal_if(rank == 3);
  while (rank == 3 && access("absent", F_OK) != 0) usleep(50000);  // at missing_file
}

static void run_rare_file_tests(void) {
  signal_if(rank == 3);
  while (rank == 3 && access("absent", F_OK) != 0) sleep(1);  // at rare_file_tests
}

static void run_counted_retries(void) {
  long count = 0;
  signal_if(rank == 3);
  while (rank == 3 && access("absent", F_OK) != 0 && ++count < 1000000000) usleep(50000);
  sink = (double)count;
}

static void run_long_sleep(void) {
  if (enter_if_rank(1)) sleep(600);
}

static void run_file_lock(void) {
  const int descriptor = open("lock", O_CREAT | O_RDWR, 0600);
  if (rank == 2) flock(descriptor, LOCK_EX);
  MPI_Barrier(MPI_COMM_WORLD);
  signal_if(1);
  if (rank != 2) flock(descriptor, LOCK_EX);
  MPI_Barrier(MPI_COMM_WORLD);  // at file_lock
}

static void run_blocked_child(void) {
  mkfifo("input", 0600);
  if (rank == 1) sink = system(": > ready.1; read line < input");  // at blocked_child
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
  signal_if(1);
  pthread_mutex_lock(&mutex);  // at leaked_mutex
}

static void* wait_for_semaphore(void* semaphore) {
  signal_if(rank == 2);
  sem_wait(semaphore);  // at lost_wakeup
  return NULL;
}

static void run_lost_wakeup(void) {
  pthread_t thread;
  sem_t semaphore;
  sem_init(&semaphore, 0, rank != 2);
  pthread_create(&thread, NULL, wait_for_semaphore, &semaphore);
  pthread_join(thread, NULL);
}

static void run_wait_beside_heartbeat(void) {
  long heartbeat_count = 0;
  pthread_t thread;
  pthread_create(&thread, NULL, count_heartbeats, &heartbeat_count);
  run_lost_wakeup();
  signal_if(1);
  sink = sum_values(1);
}

static void* poll_file(void* path) {
  while (access(path, F_OK) != 0) usleep(20000);
  return NULL;
}

static void run_read_beside_poller(void) {
  pthread_t thread;
  if (rank == 2) pthread_create(&thread, NULL, poll_file, "absent");
  mkfifo("input", 0600);
  if (enter_if_rank(2)) sink = open("input", O_RDONLY);  // at read_beside_poller
}

// A worker that counts its steps and then opens the FIFO has the same evidence.
static void run_read_beside_heartbeat(void) {
  static long heartbeat_count;
  pthread_t thread;
  pthread_create(&thread, NULL, count_heartbeats, &heartbeat_count);
  mkfifo("input", 0600);
  if (enter_if_rank(2)) sink = open("input", O_RDONLY);
}

// Rank 2 took the lock, but only a process outside the job holds it.
static void run_inherited_lock(void) {
  int descriptor = open("lock", O_CREAT | O_RDWR, 0600);
  if (rank == 2) flock(descriptor, LOCK_EX);
  if (rank == 2) sink = system("env -i setsid -f sleep infinity");
  close(descriptor);
  MPI_Barrier(MPI_COMM_WORLD);
  descriptor = open("lock", O_RDWR);
  if (enter_if_rank(1)) flock(descriptor, LOCK_EX);  // at inherited_lock
}

static void run_wrong_tag(void) {
  int value = 0;
  if (rank == 0) MPI_Send(&value, 1, MPI_INT, 2, 7, MPI_COMM_WORLD);
  signal_if(1);
  if (rank == 2) MPI_Recv(&value, 1, MPI_INT, 0, 8, MPI_COMM_WORLD, MPI_STATUS_IGNORE);  // at wrong_tag
}

static void run_early_finalize(void) {
  if (enter_if_rank(1)) exit(MPI_Finalize());  // at early_finalize
}

// The other ranks have exited when rank 0 signals.
static void run_blocked_after_finalize(void) {
  const pid_t own_pid = getpid();
  pid_t pids[rank_count];
  while (access("started", F_OK) != 0) usleep(1000);
  MPI_Gather(&own_pid, 1, MPI_INT, pids, 1, MPI_INT, 0, MPI_COMM_WORLD);
  MPI_Finalize();
  signal_if(rank != 0);
  if (rank != 0) exit(0);
  for (int index = 1; index < rank_count; ++index) {
    char path[32];
    snprintf(path, sizeof path, "/proc/%d/exe", pids[index]);
    while (access(path, F_OK) == 0) usleep(1000);
  }
  mkfifo("input", 0600);
  signal_if(1);
  sink = open("input", O_RDONLY);  // at blocked_after_finalize
}

static void run_extra_collective(void) {
  if (enter_if_rank(3)) MPI_Barrier(MPI_COMM_WORLD);  // at extra_collective
}

static void run_receive_first(void) {
  int value = 0;
  signal_if(1);
  if (rank == 0) {
    MPI_Recv(&value, 1, MPI_INT, rank_count - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    sink = value;
  } else {
    MPI_Recv(&value, 1, MPI_INT, rank - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
}

static void run_stopped_rank(void) {
  if (enter_if_rank(2)) raise(SIGSTOP);  // at stopped_rank
}

static void run_tested_request(void) {
  MPI_Request request;
  int is_done = 0;
  signal(SIGUSR1, SIG_DFL);       // With MPICH's handler, that signal would end the pause.
  if (enter_if_rank(1)) pause();  // at tested_request
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  signal_if(1);
  for (long count = 0; !is_done; sink = (double)++count) MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
}

static void poll_between_sleeps(void) {
  MPI_Request request;
  int is_done = 0;
  MPI_Irecv(&is_done, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
  signal_if(1);
  for (long count = 0; !is_done; sink = (double)++count, usleep(5000))
    MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
}

// A healthy job that counts between its tests has the same evidence.
static void run_sleeping_pollers(void) {
  if (enter_if_rank(1)) MPI_Barrier(MPI_COMM_WORLD);
  poll_between_sleeps();
}

static void run_sleeping_pollers_beside_stop(void) {
  if (enter_if_rank(1)) raise(SIGSTOP);  // at sleeping_pollers_beside_stop
  poll_between_sleeps();
}

// The index and the pointer have different steps, so two samples differ by more than one counter.
__attribute__((noinline)) static void test_requests(MPI_Request* requests, int request_count) {
  int is_done = 0;
  MPI_Request* volatile request = requests;
  for (volatile int index = 0; index < request_count; ++index)
    MPI_Test(request++, &is_done, MPI_STATUS_IGNORE);
}

// Each pass over the requests adds `step` to `*sum`, while rank 2 reads from an empty pipe.
static void poll_request_array(volatile double* sum, double step) {
  enum { kRequestCount = 24 };
  MPI_Request requests[kRequestCount];
  int values[kRequestCount];
  if (enter_if_rank(2) && pipe(values) == 0) sink = (double)read(values[0], values, 1);
  for (int index = 0; index < kRequestCount; ++index)
    MPI_Irecv(&values[index], 1, MPI_INT, 2, index, MPI_COMM_WORLD, &requests[index]);
  signal_if(1);
  for (;; *sum += step) test_requests(requests, kRequestCount);
}

static void run_request_array(void) { poll_request_array(&sink, 0); }

static void run_request_array_with_global_sum(void) { poll_request_array(&sink, 0.1); }

static void run_request_array_with_local_sum(void) {
  volatile double sum = 0;
  poll_request_array(&sum, 0.1);
}

static void run_counted_request_array(void) {
  volatile double count = 1;
  if (enter_if_rank(1) || enter_if_rank(3)) MPI_Barrier(MPI_COMM_WORLD);
  poll_request_array(&count, 1);
}

static void run_counted_request_array_beside_barrier(void) {
  if (enter_if_rank(2)) MPI_Barrier(MPI_COMM_WORLD);
  poll_request_array(&sink, 1);
}

static void run_serial_phase(void) {
  unsigned long state = 1;
  long hit_count = 0;
  signal_if(1);
  for (long index = 0; rank == 0 && index < (1L << 60); ++index) {
    state = state * 6364136223846793005UL + 1442695040888963407UL;
    hit_count += state >> 62 == 0;
  }
  sink = (double)hit_count;
}

static void run_slow_checkpoint(void) {
  static char block[1 << 15];
  const int descriptor = open("/dev/null", O_WRONLY);
  signal_if(1);
  for (long index = 0; rank == 0 && index < 1000000; ++index, usleep(50000))
    sink = (double)write(descriptor, block, sizeof block);
}

static void run_only_reductions(void) {
  signal_if(1);
  for (long step = 0; step < (1L << 60); ++step) sink = sum_values((double)step);
}

static void run_balanced_sleeps(void) {
  signal_if(1);
  for (long step = 0; step < (1L << 60); ++step, usleep(150000)) sink = sum_values((double)step);
}

// No register and no word of the stack differs between two calls.
static void run_global_step_counter(void) {
  static volatile long step;
  for (signal_if(1); step < (1L << 60); ++step) MPI_Barrier(MPI_COMM_WORLD);
}

static void run_sleeping_heap_state(void) {
  enum { kCellCount = 1 << 22 };
  volatile double* cells = memset(malloc(kCellCount * sizeof *cells), 1, kCellCount * sizeof *cells);
  for (signal_if(1); rank == 0 && cells[kCellCount / 3] < 1e9; usleep(50000)) cells[kCellCount / 3] += 0.37;
}

static void run_work_between_probes(void) {
  volatile unsigned long* state = calloc(1, sizeof *state);
  int has_message = 0;
  for (signal_if(1); rank == 0 && !has_message; *state = *state * 6364136223846793005UL + 1)
    MPI_Iprobe(1, 0, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE);
}

static void run_spin_until_deadline(void) {
  const time_t deadline = time(NULL) + (enter_if_rank(0) ? 600 : 0);
  while (time(NULL) < deadline) continue;
}

static void run_sleep_until_deadline(void) {
  const time_t deadline = time(NULL) + (enter_if_rank(2) ? 3000 : 0);
  while (time(NULL) < deadline) usleep(200000);
}

static void run_file_test_with_deadline(void) {
  const double deadline = MPI_Wtime() + (enter_if_rank(1) ? 3000 : 0);
  while (access("absent", F_OK) != 0 && MPI_Wtime() < deadline) usleep(20000);
}

// Leaves no time in the frames of its caller.
__attribute__((noinline)) static int has_expired(time_t deadline) {
  struct timeval now;
  gettimeofday(&now, NULL);
  return now.tv_sec >= deadline;
}

static void run_tests_until_deadline(void) {
  const time_t deadline = time(NULL) + (rank == 1 ? -1 : 3000);
  MPI_Request request;
  int is_done = 0;
  MPI_Irecv(&is_done, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
  for (signal_if(1); !is_done && !has_expired(deadline); usleep(5000))
    MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
  MPI_Cancel(&request);
}

static void run_timer_descriptor(void) {
  const int descriptor = timerfd_create(CLOCK_MONOTONIC, 0);
  long expiry_count = 0;
  timerfd_settime(descriptor, 0, &(struct itimerspec){.it_value = {3000}}, NULL);
  if (enter_if_rank(1)) sink = (double)read(descriptor, &expiry_count, sizeof expiry_count);
}

static void record_alarm(int number) { sink = number; }

static void run_pending_alarm(void) {
  signal(SIGALRM, record_alarm);
  alarm(3000);
  if (enter_if_rank(1)) pause();
}

static void run_histogram_between_probes(void) {
  volatile long* bins = calloc(3, sizeof *bins);
  int has_message = 0;
  for (signal_if(1); rank != 1 && bins[0] < (1L << 60); ++bins[1 + (++bins[0] % 3 == 0)])
    MPI_Iprobe(1, 0, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE);
}

static void run_stopped_beside_event_loops(void) {
  if (enter_if_rank(1)) raise(SIGSTOP);  // at stopped_beside_event_loops
  run_histogram_between_probes();
}

static void count_items_until_message(int source, int is_worker) {
  MPI_Request request;
  int is_done = 0;
  if (is_worker) MPI_Irecv(&is_done, 1, MPI_INT, source, 0, MPI_COMM_WORLD, &request);
  signal_if(1);
  for (long item = 0; is_worker && !is_done && item < 1000000000; ++item, usleep(1000))
    MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
}

static void run_one_counting_worker(void) { count_items_until_message(1, rank == 2); }
static void run_counting_workers(void) { count_items_until_message(0, rank != 0); }
static void run_counting_ring(void) { count_items_until_message((rank + 1) % rank_count, 1); }

static void run_polling_ring(void) {
  MPI_Request request;
  int is_done = 0;
  MPI_Irecv(&is_done, 1, MPI_INT, (rank + 1) % rank_count, 0, MPI_COMM_WORLD, &request);
  // The first tests still return buffers of the earlier barrier to their senders, which is traffic.
  for (int count = 0; count < 100; ++count, usleep(1000)) MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
  for (signal_if(1); !is_done; rank % 2 == 0 && usleep(200000))
    MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
}

static void run_brief_subcommands(void) {
  for (signal_if(1); rank == 0 && system("echo >> results") == 0;) continue;
}

static void reduce_slowly(void* input, void* output, int* count, MPI_Datatype* type) {
  for (long index = 1; index < (1L << 60); ++index) sink = sqrt(sink + (double)index);
}

static void run_slow_reduction_function(void) {
  MPI_Op operation;
  int value = 0;
  MPI_Op_create(reduce_slowly, 1, &operation);
  signal_if(1);
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, operation, MPI_COMM_WORLD);
}

#define SCENARIO(name) \
  { #name, run_##name }
static const struct {
  const char* name;
  void (*run)(void);
} scenarios[] = {SCENARIO(underflowing_step),
                 SCENARIO(nan_residual),
                 SCENARIO(cyclic_list),
                 SCENARIO(missing_file),
                 SCENARIO(counted_retries),
                 SCENARIO(long_sleep),
                 SCENARIO(file_lock),
                 SCENARIO(blocked_child),
                 SCENARIO(leaked_mutex),
                 SCENARIO(lost_wakeup),
                 SCENARIO(wrong_tag),
                 SCENARIO(early_finalize),
                 SCENARIO(extra_collective),
                 SCENARIO(receive_first),
                 SCENARIO(stopped_rank),
                 SCENARIO(tested_request),
                 SCENARIO(sleeping_pollers),
                 SCENARIO(sleeping_pollers_beside_stop),
                 SCENARIO(request_array),
                 SCENARIO(counted_request_array),
                 SCENARIO(counted_request_array_beside_barrier),
                 SCENARIO(request_array_with_global_sum),
                 SCENARIO(request_array_with_local_sum),
                 SCENARIO(serial_phase),
                 SCENARIO(slow_checkpoint),
                 SCENARIO(only_reductions),
                 SCENARIO(balanced_sleeps),
                 SCENARIO(wait_beside_heartbeat),
                 SCENARIO(read_beside_heartbeat),
                 SCENARIO(read_beside_poller),
                 SCENARIO(inherited_lock),
                 SCENARIO(global_step_counter),
                 SCENARIO(sleeping_heap_state),
                 SCENARIO(work_between_probes),
                 SCENARIO(spin_until_deadline),
                 SCENARIO(sleep_until_deadline),
                 SCENARIO(file_test_with_deadline),
                 SCENARIO(tests_until_deadline),
                 SCENARIO(timer_descriptor),
                 SCENARIO(pending_alarm),
                 SCENARIO(histogram_between_probes),
                 SCENARIO(one_counting_worker),
                 SCENARIO(counting_workers),
                 SCENARIO(counting_ring),
                 SCENARIO(polling_ring),
                 SCENARIO(rare_file_tests),
                 SCENARIO(blocked_after_finalize),
                 SCENARIO(stopped_beside_event_loops),
                 SCENARIO(brief_subcommands),
                 SCENARIO(slow_reduction_function)};

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  if (chdir(arguments[2]) != 0) return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  for (size_t index = 0; index < sizeof scenarios / sizeof *scenarios; ++index) {
    if (strcmp(scenarios[index].name, arguments[1]) == 0) scenarios[index].run();
  }
  signal_if(1);
  sink = sum_values(1);
  return MPI_Finalize();
}
