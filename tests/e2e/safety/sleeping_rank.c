// Usage: sleeping_rank SHARED_FILE
// Has a thread in a blocked call of each kind, one that computes and two that keep waking. A thread whose
// call an interrupt could change has a name that starts with `!`. Prints `ready`, and then a line for each
// call that returns. After the end of its standard input, it checks its memory and prints `end`.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <pty.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kElementCount = 1 << 22, kHourSeconds = 3600 };

// The reads name these.
struct {
  long step, cycle;
} state;
double *shared_array, *unnamed_array, *private_array;
long element_count = kElementCount;

static const char* const kCalls[] = {
    "!write",         "!replaced_write", "!sendmsg",       "!recvmsg",    "!recv_lowat",   "!timed_recv",
    "!recvmmsg",      "!terminal_read",  "!flagged_read",  "!epoll_wait", "!closed_epoll", "!closed_poll",
    "!closed_select", "!sigtimedwait",   "!io_getevents",  "!flock",      "!accept",       "!changed_futex",
    "!global_sleep",  "local_sleep",     "absolute_sleep", "futex",       "timed_futex",   "empty_poll",
    "empty_select",   "sigwait",         "pause",          "waitpid"};
enum { kCallCount = sizeof kCalls / sizeof *kCalls };

static char buffer[1 << 20];
static struct timespec global_interval = {kHourSeconds, 0}, *volatile local_interval;
static int futex_words[2], lock_files[2];
static _Atomic int descriptors[kCallCount];
static _Atomic pid_t thread_ids[kCallCount];

static int is_call(long index, const char* name) {
  return strcmp(kCalls[index] + (kCalls[index][0] == '!'), name) == 0;
}

// Returns a descriptor that has one byte or datagram to read, unless the call waits for the first.
static int open_descriptor(long index) {
  int ends[2];
  if (strstr(kCalls[index], "epoll")) return epoll_create1(0);
  if (is_call(index, "terminal_read")) {
    struct termios settings = {0};
    cfmakeraw(&settings);
    settings.c_cflag |= CREAD;
    settings.c_cc[VMIN] = 10;
    if (openpty(&ends[1], &ends[0], NULL, &settings, NULL) != 0) abort();
  } else if (strstr(kCalls[index], "recv") || is_call(index, "sendmsg") || is_call(index, "accept")) {
    if (is_call(index, "accept")) return socket(AF_UNIX, SOCK_STREAM, 0);
    if (socketpair(AF_UNIX, is_call(index, "recvmmsg") ? SOCK_DGRAM : SOCK_STREAM, 0, ends) != 0) abort();
    if (is_call(index, "timed_recv")) return ends[0];
  } else {
    if (pipe(ends) != 0) abort();
    return ends[strstr(kCalls[index], "write") != NULL];
  }
  return write(ends[1], "x", 1) == 1 ? ends[0] : -1;
}

static long receive_data(long index, int descriptor) {
  char control[64];
  struct iovec segment = {buffer, sizeof buffer};
  struct mmsghdr messages[2] = {{{.msg_iov = &segment, .msg_iovlen = 1}, 0},
                                {{.msg_iov = &segment, .msg_iovlen = 1}, 0}};
  if (is_call(index, "sendmsg")) return sendmsg(descriptor, &messages[0].msg_hdr, 0);
  if (is_call(index, "recvmmsg")) return recvmmsg(descriptor, messages, 2, 0, NULL);
  if (is_call(index, "recvmsg")) {
    messages[0].msg_hdr.msg_control = control;
    messages[0].msg_hdr.msg_controllen = sizeof control;
    return recvmsg(descriptor, &messages[0].msg_hdr, MSG_WAITALL);
  }
  if (is_call(index, "recv_lowat")) setsockopt(descriptor, SOL_SOCKET, SO_RCVLOWAT, &(int){100}, sizeof(int));
  if (is_call(index, "timed_recv"))
    setsockopt(descriptor, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){kHourSeconds, 0},
               sizeof(struct timeval));
  return read(descriptor, buffer, 100);
}

static long make_call(long index, int descriptor) {
  struct timespec interval = {kHourSeconds, 0};
  struct epoll_event event;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR2);
  fd_set descriptor_set = {0};
  FD_SET(descriptor, &descriptor_set);
  aio_context_t context = 0;
  if (strstr(kCalls[index], "write")) return write(descriptor, buffer, sizeof buffer);
  if (is_call(index, "epoll_wait")) return epoll_wait(descriptor, &event, 1, kHourSeconds * 1000);
  if (is_call(index, "closed_epoll")) return epoll_wait(descriptor, &event, 1, -1);
  if (is_call(index, "closed_poll")) return poll(&(struct pollfd){descriptor, POLLIN, 0}, 1, -1);
  if (is_call(index, "closed_select")) return select(descriptor + 1, &descriptor_set, NULL, NULL, NULL);
  if (is_call(index, "sigtimedwait")) return sigtimedwait(&signals, NULL, &interval);
  if (is_call(index, "io_getevents") && syscall(SYS_io_setup, 1, &context) == 0)
    return syscall(SYS_io_getevents, context, 1, 1, buffer, &interval);
  if (is_call(index, "flock")) return flock(lock_files[1], LOCK_EX);
  if (is_call(index, "accept")) {
    if (bind(descriptor, &(struct sockaddr){AF_UNIX, ""}, sizeof(sa_family_t)) || listen(descriptor, 1))
      abort();
    return accept(descriptor, NULL, NULL);
  }
  if (is_call(index, "changed_futex"))
    return syscall(SYS_futex, &futex_words[1], FUTEX_WAIT_PRIVATE, 0, NULL);
  if (is_call(index, "global_sleep")) return nanosleep(&global_interval, &global_interval);
  if (is_call(index, "local_sleep")) return local_interval = &interval, nanosleep(&interval, &interval);
  if (is_call(index, "absolute_sleep"))
    return clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){time(NULL) + kHourSeconds, 0},
                           NULL);
  if (is_call(index, "futex")) return syscall(SYS_futex, futex_words, FUTEX_WAIT_PRIVATE, 0, NULL);
  if (is_call(index, "timed_futex")) return syscall(SYS_futex, futex_words, FUTEX_WAIT_PRIVATE, 0, &interval);
  if (is_call(index, "empty_poll")) return poll(NULL, 0, kHourSeconds * 1000);
  if (is_call(index, "empty_select")) return select(0, NULL, NULL, NULL, &(struct timeval){kHourSeconds, 0});
  if (is_call(index, "sigwait")) return sigwaitinfo(&signals, NULL);
  if (is_call(index, "pause")) return pause();
  if (is_call(index, "waitpid")) return wait(NULL);
  return receive_data(index, descriptor);
}

// `index` is in a register that Linux does not show during the sleep.
static void* run_call(void* argument) {
  const long index = (long)argument;
  prctl(PR_SET_NAME, kCalls[index]);
  descriptors[index] = open_descriptor(index);
  thread_ids[index] = (pid_t)syscall(SYS_gettid);
  const long result = make_call(index, descriptors[index]);
  dprintf(STDOUT_FILENO, "%s returned %ld: %m\n", kCalls[index], result);
  return NULL;
}

static void* run_loop(void* has_sleeps) {
  for (volatile long index = 0;; ++index) {
    if (has_sleeps) usleep(100);
  }
  return NULL;
}

static void wait_until_asleep(long index) {
  for (char path[64], text[64] = "r"; text[0] == 'r' || text[0] == '-'; usleep(1000)) {
    if (thread_ids[index] == 0) continue;
    snprintf(path, sizeof path, "/proc/self/task/%d/syscall", thread_ids[index]);
    const int file = open(path, O_RDONLY);
    // The preparation of a call can sleep too, but not interruptibly.
    if (read(file, text, sizeof text) <= 0) return;
    close(file);
    snprintf(path, sizeof path, "/proc/self/task/%d/stat", thread_ids[index]);
    FILE* const status = fopen(path, "r");
    char letter = 0;
    if (fscanf(status, "%*d %*s %c", &letter) != 1 || letter != 'S') text[0] = 'r';
    fclose(status);
  }
}

static double* map_array(int flags, int file) {
  double* const array = mmap(NULL, kElementCount * sizeof *array, PROT_READ | PROT_WRITE, flags, file, 0);
  array[0] = 1;
  return array;
}

int main(int argument_count, char** arguments) {
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  const pid_t child = argument_count == 2 ? fork() : -1;
  if (child == 0) prctl(PR_SET_PDEATHSIG, SIGKILL), pause();
  const int file = open(arguments[1], O_RDWR | O_CREAT, 0600);
  lock_files[0] = file, lock_files[1] = open(arguments[1], O_RDWR);
  if (ftruncate(file, kElementCount * sizeof(double)) || flock(file, LOCK_EX)) return 1;
  shared_array = map_array(MAP_SHARED, file);
  unnamed_array = map_array(MAP_SHARED | MAP_ANONYMOUS, -1);
  private_array = map_array(MAP_PRIVATE | MAP_ANONYMOUS, -1);
  // Only the file has this element.
  if (pwrite(file, &(double){5}, sizeof(double), kElementCount / 2 * sizeof(double)) < 0) return 1;

  pthread_t thread;
  for (long index = 0; index < kCallCount; ++index) pthread_create(&thread, NULL, run_call, (void*)index);
  for (long index = 0; index < kCallCount; ++index) wait_until_asleep(index);
  // None of these changes ends a call that has begun.
  futex_words[1] = 1;
  for (long index = 0; index < kCallCount; ++index) {
    if (is_call(index, "flagged_read")) fcntl(descriptors[index], F_SETFL, O_NONBLOCK);
    if (is_call(index, "replaced_write") || strstr(kCalls[index], "closed"))
      dup(descriptors[index]), dup2(file, descriptors[index]);
  }
  for (long index = 0; index < 3; ++index) pthread_create(&thread, NULL, run_loop, (void*)index);
  dprintf(STDOUT_FILENO, "ready\n");
  for (long index = 0; read(STDIN_FILENO, buffer, 1) != 0; ++index)
    dprintf(STDOUT_FILENO, "read %ld\n", index);
  if (global_interval.tv_sec != kHourSeconds || local_interval->tv_sec != kHourSeconds)
    dprintf(STDOUT_FILENO, "an interval has changed\n");
  dprintf(STDOUT_FILENO, "end\n");
}
