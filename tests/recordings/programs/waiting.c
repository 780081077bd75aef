// Healthy MPI jobs in a wait that ends after kDelay seconds. None may be `hung`.
#include <aio.h>
#include <setjmp.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "common.h"

enum { kDelay = 100 };
static sem_t semaphore;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static sigjmp_buf timeout_context;

static void post_semaphore(int number) { sem_post(&semaphore); }
static void post_on_expiry(union sigval value) { sem_post(&semaphore); }
static void leave_wait(int number) { siglongjmp(timeout_context, 1); }

static void* signal_later(void* unused) {
  sleep(kDelay);
  pthread_cond_signal(&condition);
  return unused;
}

static void* unlock_later(void* unused) {
  sleep(kDelay);
  pthread_mutex_unlock(&mutex);
  return unused;
}

static void* hold_mutex(void* unused) {
  pthread_mutex_lock(&mutex);
  sem_post(&semaphore);
  return unlock_later(unused);
}

static void* send_later(void* unused) {
  sleep(kDelay);
  SEND((rank + rank_count - 1) % rank_count, 0);
  return unused;
}

// Starts `action` after the delay, in a process that has no relation to the job.
static void schedule_command(const char* action) {
  char command[200];
  sprintf(command, "cd /; env -i setsid --fork sh -c 'sleep %d; %s' < /dev/null > /dev/null 2>&1", kDelay,
          action);
  system(command);
}

static void schedule_signal(const char* name) {
  char action[64];
  sprintf(action, "kill -%s %d", name, getpid());
  schedule_command(action);
}

// job: verdict=stalled suspect=0
void sleep_on_root(void) {
  if (rank == 0) sleep(kDelay);
  MPI_Barrier(WORLD);
}

// job: verdict=stalled suspect=1 reason="on behalf of read_slow_command"
void read_slow_command(void) {
  if (rank == 1) fgetc(popen("sleep 100; echo", "r"));
  MPI_Barrier(WORLD);
}

// job: verdict=stalled suspect=1
void await_condition_of_sleeper(void) {
  if (rank == 1) {
    pthread_mutex_lock(&mutex);
    start_thread(signal_later);
    pthread_cond_wait(&condition, &mutex);
  }
  MPI_Barrier(WORLD);
}

// job: verdict=stalled suspect=2
void await_mutex_of_sleeper(void) {
  if (rank == 2) {
    start_thread(hold_mutex);
    sem_wait(&semaphore);
    pthread_mutex_lock(&mutex);
  }
  MPI_Barrier(WORLD);
}

// job: verdict=stalled suspect=2
void use_mutex_as_semaphore(void) {
  if (rank == 2) {
    pthread_mutex_lock(&mutex);
    start_thread(unlock_later);
    pthread_mutex_lock(&mutex);
  }
  MPI_Barrier(WORLD);
}

// job: verdict=stalled suspect=2
void lock_twice_with_timeout(void) {
  if (rank == 2) {
    pthread_mutex_lock(&mutex);
    pthread_mutex_timedlock(&mutex, &(struct timespec){.tv_sec = time(NULL) + kDelay});
  }
  MPI_Barrier(WORLD);
}

// job: verdict=stalled
void end_cycle_from_thread(void) {
  if (rank == 1) start_thread(send_later);
  RECEIVE((rank + 1) % rank_count, 0);
  if (rank != 1) SEND((rank + rank_count - 1) % rank_count, 0);
}

// job: verdict=stalled
void end_cycle_by_alarm(void) {
  signal(SIGALRM, leave_wait);
  alarm(kDelay);
  if (sigsetjmp(timeout_context, 1) == 0) RECEIVE((rank + 1) % rank_count, 0);
}

// job: verdict=stalled
void receive_from_any_beside_sleeper(void) {
  if (rank == 2) sleep(kDelay);
  if (rank == 2) SEND(0, 0);
  if (rank != 2) RECEIVE(rank == 0 ? MPI_ANY_SOURCE : 0, 0);
  if (rank == 0) SEND(1, 0);
}

// job: verdict=stalled
void await_any_request_beside_sleeper(void) {
  MPI_Request requests[2];
  int index;
  if (rank == 2) {
    sleep(kDelay);
    for (int peer = 0; peer < 2; ++peer) SEND(peer, 0);
    return;
  }
  MPI_Irecv(&item, 1, MPI_INT, 1 - rank, 0, WORLD, &requests[0]);
  MPI_Irecv(&item, 1, MPI_INT, 2, 0, WORLD, &requests[1]);
  MPI_Waitany(2, requests, &index, MPI_STATUS_IGNORE);
  MPI_Cancel(&requests[0]);
}

// job: verdict=stalled
void probe_until_deadline(void) {
  for (const double end_time = MPI_Wtime() + kDelay; MPI_Wtime() < end_time;)
    MPI_Iprobe((rank + 1) % rank_count, 0, WORLD, &item, MPI_STATUS_IGNORE);
}

// job: verdict=stalled suspect=0
void await_external_file_lock(void) {
  if (rank == 0) {
    system("env -i setsid --fork flock lock sh -c 'touch locked; sleep 100' < /dev/null > /dev/null 2>&1");
    while (access("locked", F_OK) != 0) usleep(1000);
    flock(open("lock", O_RDONLY), LOCK_EX);
  }
  MPI_Barrier(WORLD);
}

// job: verdict=stalled suspect=0
void open_fifo_of_external_writer(void) {
  if (rank == 0) {
    mkfifo("input", 0600);
    schedule_command("echo > $OLDPWD/input");
    open("input", O_RDONLY);
  }
  MPI_Barrier(WORLD);
}

// job: verdict=stalled suspect=1
void await_external_signal(void) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGWINCH);
  if (rank == 1) {
    pthread_sigmask(SIG_BLOCK, &signals, NULL);
    schedule_signal("WINCH");
    sigwait(&signals, &item);
  }
  MPI_Barrier(WORLD);
}

// job: verdict=stalled suspect=1
void await_semaphore_of_signal_handler(void) {
  if (rank == 1) {
    signal(SIGUSR1, post_semaphore);
    schedule_signal("USR1");
    sem_wait(&semaphore);
  }
  MPI_Barrier(WORLD);
}

// job: verdict=stalled suspect=1
void await_semaphore_of_timer(void) {
  timer_t timer;
  if (rank == 1) {
    timer_create(CLOCK_MONOTONIC,
                 &(struct sigevent){.sigev_notify = SIGEV_THREAD, .sigev_notify_function = post_on_expiry},
                 &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_sec = kDelay}, NULL);
    sem_wait(&semaphore);
  }
  MPI_Barrier(WORLD);
}

// job: verdict=stalled suspect=2
void await_semaphore_of_child(void) {
  sem_t* shared = mmap(NULL, sizeof(sem_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  sem_init(shared, 1, 0);
  if (rank == 2 && fork() == 0) {
    sleep(kDelay);
    _exit(sem_post(shared));
  }
  if (rank == 2) sem_wait(shared);
  MPI_Barrier(WORLD);
}

// job: verdict=stalled suspect=0
void await_asynchronous_read(void) {
  if (rank == 0) {
    struct aiocb request = {
        .aio_fildes = fileno(popen("sleep 100; echo", "r")), .aio_buf = &item, .aio_nbytes = 1};
    aio_read(&request);
    aio_suspend((const struct aiocb*[]){&request}, 1, NULL);
  }
  MPI_Barrier(WORLD);
}

// job: verdict=stalled suspect=0
void poll_for_file(void) {
  if (rank == 0) schedule_command("touch $OLDPWD/input");
  while (rank == 0 && access("input", F_OK) != 0) usleep(50000);
  MPI_Barrier(WORLD);
}
