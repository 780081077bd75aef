// Usage: calling_rank CALL COUNTER_FILE BYTE_COUNT [OPTION]
// Alternates computation with CALL, which a ptrace stop would end early. A child process is the peer of a
// transfer, and checks every byte. OPTION is one of:
//   seccomp    `write`, `sendto` and restart_syscall kill the process.
//   execve     SIGUSR2 makes a second thread replace the program with `sleep`.
// SIGUSR1 has a handler, and SIGPWR is ignored.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <pty.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { kMessageCount = 256, kMessageBytes = 1024, kTimeoutNanoseconds = 200000 };

static volatile struct {
  int64_t call_count, early_count, wrong_count, handled_count, reported_byte_count, peer_byte_count;
} * counters;
static const char* call;
static size_t size;
static char *pattern, *buffer;
static int descriptors[2], file, pipe_ends[2], epoll_descriptor, semaphore;

static int is_call(const char* name) { return strcmp(call, name) == 0; }

static int64_t get_time_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

static void compute(void) {
  for (const int64_t end_time = get_time_ns() + 200000; get_time_ns() < end_time;) {
  }
}

static void count_signal(int signal_number) { counters->handled_count += signal_number != 0; }

// Moves the bytes from `offset` on.
static ssize_t transfer_bytes(size_t offset) {
  const int descriptor = descriptors[0];
  const size_t count = size - offset;
  const int is_input = strstr(call, "recv") || strstr(call, "read") || is_call("getrandom");
  char* const data = (is_input ? buffer : pattern) + offset;
  struct iovec segments[] = {{data, count / 3}, {data, 0}, {data + count / 3, count - count / 3}};
  struct msghdr message = {.msg_iov = segments, .msg_iovlen = 3};
  off_t file_offset = offset;
  ssize_t result = 0;
  if (strncmp(call, "write_", 6) == 0) result = write(descriptor, data, count);
  if (is_call("writev")) result = writev(descriptor, segments, 3);
  if (is_call("pwritev2")) result = pwritev2(descriptor, segments, 3, -1, 0);
  if (is_call("send")) result = send(descriptor, data, count, 0);
  if (is_call("sendmsg")) result = sendmsg(descriptor, &message, 0);
  if (is_call("sendfile")) result = sendfile(descriptor, file, &file_offset, count);
  if (strncmp(call, "recv_", 5) == 0) result = recv(descriptor, data, count, MSG_WAITALL);
  if (is_call("recvmsg")) result = recvmsg(descriptor, &message, MSG_WAITALL);
  if (is_call("read_zero")) result = read(descriptor, data, count);
  if (is_call("readv_zero")) result = readv(descriptor, segments, 3);
  if (is_call("getrandom")) result = syscall(SYS_getrandom, data, count, 0);
  if (is_call("splice")) {
    if (offset == 0 && write(pipe_ends[1], data, count) != (ssize_t)count) abort();
    result = splice(pipe_ends[0], NULL, descriptor, NULL, count, 0);
  }
  if (strstr(call, "mmsg")) {
    struct mmsghdr messages[kMessageCount] = {0};
    struct iovec payloads[kMessageCount];
    for (size_t index = 0; index < count / kMessageBytes; ++index) {
      payloads[index] = (struct iovec){data + index * kMessageBytes, kMessageBytes};
      messages[index].msg_hdr = (struct msghdr){.msg_iov = &payloads[index], .msg_iovlen = 1};
    }
    result = is_input ? recvmmsg(descriptor, messages, count / kMessageBytes, 0, NULL)
                      : sendmmsg(descriptor, messages, count / kMessageBytes, 0);
    if (result > 0) result *= kMessageBytes;
  }
  counters->wrong_count += segments[0].iov_base != data || segments[2].iov_len != count - count / 3;
  return result;
}

static void make_transfer(void) {
  if (strstr(call, "recv") || strstr(call, "zero")) memset(buffer, 0xff, size);
  for (size_t offset = 0; offset < size;) {
    const ssize_t result = transfer_bytes(offset);
    counters->early_count += result != (ssize_t)(size - offset);
    if (result > 0) counters->reported_byte_count += result, offset += result;
    if (result < 0 && errno != EINTR) exit(2);
    while (offset < size && getenv("WAITS_AFTER_SHORT_COUNT")) pause();
  }
  if (strstr(call, "recv")) counters->wrong_count += memcmp(buffer, pattern, size) != 0;
  if (strstr(call, "zero")) counters->wrong_count += memchr(buffer, 0xff, size) != NULL;
}

// Returns whether the call has ended as it does without a signal, or -1 if it is a transfer.
static int make_wait(void) {
  const struct timespec timeout = {0, kTimeoutNanoseconds};
  sigset_t no_signals;
  sigemptyset(&no_signals);
  struct epoll_event event;
  struct sembuf decrement = {.sem_op = -1};
  if (is_call("epoll_wait")) return epoll_wait(epoll_descriptor, &event, 1, 1) == 0;
  if (is_call("sigtimedwait")) return sigtimedwait(&no_signals, NULL, &timeout) < 0 && errno == EAGAIN;
  if (is_call("semtimedop")) return semtimedop(semaphore, &decrement, 1, &timeout) < 0 && errno == EAGAIN;
  if (is_call("timed_socket")) return read(descriptors[0], buffer, 1) < 0 && errno == EAGAIN;
  if (is_call("nanosleep")) return nanosleep(&(struct timespec){0, 1000}, NULL) == 0;
  if (is_call("tcdrain")) return tcdrain(descriptors[0]) == 0;
  // These short counts are normal, and a remainder would block or merge two datagrams.
  if (is_call("short_pipe")) return write(pipe_ends[1], "x", 1) == 1 && read(pipe_ends[0], buffer, size) == 1;
  if (is_call("short_datagram"))
    return send(descriptors[1], "x", 1, 0) == 1 && recv(descriptors[0], buffer, size, MSG_WAITALL) == 1;
  if (is_call("short_sendfile")) {
    const ssize_t count = sendfile(pipe_ends[1], file, &(off_t){0}, 2 * size);
    return count > 0 && read(pipe_ends[0], buffer, size) == count;
  }
  return -1;
}

static void make_calls(void) {
  for (;; ++counters->call_count) {
    // Most stops then hit a call.
    if (counters->call_count % (strncmp(call, "short", 5) == 0 ? 1000 : 1) == 0) compute();
    const int is_expected = make_wait();
    if (is_expected < 0) make_transfer();
    counters->early_count += is_expected == 0;
  }
}

static void run_peer(void) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  close(descriptors[0]);
  const size_t chunk_size = strstr(call, "mmsg") ? kMessageBytes : 1 << 16;
  for (size_t offset = 0;; offset %= size) {
    const size_t count = size - offset < chunk_size ? size - offset : chunk_size;
    const ssize_t result = strstr(call, "recv") ? write(descriptors[1], pattern + offset, count)
                                                : read(descriptors[1], buffer, count);
    if (result <= 0) _exit(0);
    if (!strstr(call, "recv")) counters->wrong_count += memcmp(buffer, pattern + offset, result) != 0;
    counters->peer_byte_count += result;
    offset += result;
  }
}

static int open_descriptors(void) {
  if (is_call("write_pipe") || is_call("pwritev2")) {
    const int result = pipe(descriptors), read_end = descriptors[0];
    descriptors[0] = descriptors[1], descriptors[1] = read_end;
    return result;
  }
  if (is_call("write_terminal") || is_call("tcdrain")) {
    struct termios settings = {0};
    cfmakeraw(&settings);
    return openpty(&descriptors[1], &descriptors[0], NULL, &settings, NULL);
  }
  if (strstr(call, "zero")) return descriptors[0] = open("/dev/zero", O_RDONLY);
  if (strstr(call, "tcp")) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    descriptors[0] = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, &address, sizeof address) || listen(listener, 1) ||
        getsockname(listener, &address, &(socklen_t){sizeof address}) ||
        connect(descriptors[0], &address, sizeof address))
      return -1;
    return descriptors[1] = accept(listener, NULL, NULL);
  }
  const int is_datagram = strstr(call, "mmsg") || is_call("short_datagram");
  return socketpair(AF_UNIX, is_datagram ? SOCK_DGRAM : SOCK_STREAM, 0, descriptors);
}

// Kills the process at a `write`, `sendto` or restart_syscall.
static int install_filter(void) {
  struct sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                                       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_write, 3, 0),
                                       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sendto, 2, 0),
                                       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_restart_syscall, 1, 0),
                                       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
                                       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS)};
  const struct sock_fprog filter = {6, instructions};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
}

static void* replace_program(void* signals) {
  while (sigwaitinfo(signals, NULL) < 0) {
  }
  execlp("sleep", "sleep", "600", NULL);
  abort();
}

int main(int argument_count, char** arguments) {
  static int needs_stop __attribute__((used));  // `variables` cannot take it from a sample.
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  call = arguments[1];
  size = strstr(call, "mmsg") ? kMessageCount * kMessageBytes : strtoul(arguments[3], NULL, 10);
  const char* const option = argument_count > 4 ? arguments[4] : "";
  const int counter_file = open(arguments[2], O_RDWR | O_CREAT | O_TRUNC, 0600);
  if (ftruncate(counter_file, sizeof *counters) || open_descriptors() < 0 || pipe(pipe_ends)) return 1;
  counters = mmap(NULL, sizeof *counters, PROT_READ | PROT_WRITE, MAP_SHARED, counter_file, 0);
  pattern = malloc(size), buffer = malloc(size);
  for (size_t index = 0; index < size; ++index) pattern[index] = (char)(index % 251);
  file = memfd_create("source", 0);
  if (write(file, pattern, size) != (ssize_t)size) return 1;
  if (is_call("splice") && fcntl(pipe_ends[1], F_SETPIPE_SZ, size) < 0) return 1;
  if (is_call("timed_socket"))
    setsockopt(descriptors[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 1000}, sizeof(struct timeval));
  epoll_descriptor = epoll_create1(0);
  if (is_call("semtimedop") && (unshare(CLONE_NEWIPC) || (semaphore = semget(IPC_PRIVATE, 1, 0600)) < 0))
    return 1;
  const int has_peer = make_wait() < 0 && !strstr(call, "zero") && !is_call("getrandom");
  if (has_peer && fork() == 0) run_peer();
  if (has_peer) close(descriptors[1]);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count_signal}, NULL);
  signal(SIGPWR, SIG_IGN);
  static sigset_t signals;
  sigaddset(&signals, SIGUSR2);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  pthread_t thread;
  if (strcmp(option, "execve") == 0) pthread_create(&thread, NULL, replace_program, &signals);
  dprintf(STDOUT_FILENO, "ready\n");
  if (strcmp(option, "seccomp") == 0 && install_filter()) return 1;
  make_calls();
}
