// Usage: disturbance_target KIND
// Provokes one effect of a read, and prints how often it has occurred when its standard input ends.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static _Atomic long changed_count;
static int pipe_ends[2];

static void count_signal(int signal_number) {
  changed_count += signal_number != 0 && syscall(SYS_gettid) != getpid();
}

// Also the thread to which Linux diverts a signal.
static void* wait_for_end(void* counts_interruptions) {
  const int descriptor = epoll_create1(0);
  struct epoll_event event = {EPOLLIN, {0}};
  epoll_ctl(descriptor, EPOLL_CTL_ADD, STDIN_FILENO, &event);
  while (epoll_wait(descriptor, &event, 1, -1) < 0) changed_count += counts_interruptions != NULL;
  printf("%ld\n", changed_count);
  exit(0);
}

static void send_signals(void) {
  for (const pid_t pid = getppid(); getppid() == pid; usleep(1000)) kill(pid, SIGUSR1);
  _exit(0);
}

int main(int argument_count, char** arguments) {
  static int needs_stop __attribute__((used));  // `variables` cannot take it from a sample.
  static char buffer[1 << 20];
  const char* const kind = argument_count > 1 ? arguments[1] : "";
  const int is_slow = strcmp(kind, "slow_write") == 0;
  const int is_write = is_slow || strcmp(kind, "write") == 0, is_sleep = strcmp(kind, "nanosleep") == 0;
  const int is_ignored = strcmp(kind, "ignored_signal") == 0;
  signal(SIGUSR1, is_ignored ? SIG_IGN : count_signal);
  if (pipe(pipe_ends) != 0) return 1;
  if (!is_sleep && fork() == 0) {
    close(pipe_ends[1]);
    if (!is_write) send_signals();
    while (read(pipe_ends[0], buffer, sizeof buffer) > 0) {
      if (is_slow) usleep(1000);
    }
    _exit(0);
  }
  pthread_t thread;
  pthread_create(&thread, NULL, wait_for_end, is_ignored ? buffer : NULL);
  dprintf(STDOUT_FILENO, "ready\n");
  for (;;) {
    for (volatile int index = 0; index < 2000000; ++index) {
    }
    struct timespec remaining_time = {-1, 0};
    if (is_write) changed_count += write(pipe_ends[1], buffer, sizeof buffer) != sizeof buffer;
    if (is_sleep) nanosleep(&(struct timespec){0, 1000000}, &remaining_time);
    changed_count += remaining_time.tv_sec != -1;
  }
}
