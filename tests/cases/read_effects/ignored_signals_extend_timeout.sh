#!/bin/bash
# Continuous reads stop a rank's main thread while ignored signals keep arriving, which wake its worker. Each call of the
# worker still times out, with its normal result and not before its timeout. A tracer that stays with a long wait
# ends it at a handled signal, and leaves it running at SIGTERM. Needs x86-64.
. "$CASE_COMMON"
[[ $(uname -m) == x86_64 ]] || exit 0
compile_c program -g -O1 << 'END'
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
enum { kPidfdOpenCall = 434, kPidfdGetfdCall = 438 };
double get_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}
// EINTR is a documented race of the tracer's attach and detach.
#define CHECK_TIMEOUT(name, call, expected)                                                     \
  for (;;) {                                                                                    \
    const double start_time = get_seconds();                                                    \
    const int result = (call) < 0 ? -errno : 0;                                                 \
    const double duration = get_seconds() - start_time;                                         \
    if (result == -EINTR) continue;                                                             \
    dprintf(1, "%s %s %d %.3f\n", result == expected && duration >= 0.99 ? "ok" : "wrong", name, result, duration); \
    break;                                                                                      \
  }
void handle_signal(int number) {}
// Returns a socket whose `connect` to `address` blocks, because the listener's backlog is full.
int create_client(struct sockaddr* address, socklen_t* size) {
  const int listener = socket(address->sa_family, SOCK_STREAM, 0), client = socket(address->sa_family, SOCK_STREAM, 0);
  bind(listener, address, *size);
  listen(listener, 0);
  getsockname(listener, address, size);
  connect(socket(address->sa_family, SOCK_STREAM, 0), address, *size);
  setsockopt(client, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){1}, sizeof(struct timeval));
  return client;
}
void* wait_for_timeouts(void* argument) {
  const int descriptor = epoll_create1(0);
  int sockets[2];
  struct epoll_event event;
  sigset_t signals;
  sigemptyset(&signals);
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1}, sizeof(struct timeval));
  const int can_copy_socket = syscall(kPidfdGetfdCall, syscall(kPidfdOpenCall, getpid(), 0), sockets[0], 0) >= 0;
  struct sockaddr addresses[2] = {{AF_UNIX, "listener"}, {AF_INET}};
  socklen_t sizes[2] = {sizeof *addresses, sizeof *addresses};
  const int clients[2] = {create_client(addresses, sizes), create_client(addresses + 1, sizes + 1)};
  int pipe_ends[2];
  pipe(pipe_ends);
  aio_context_t context = 0;
  const int has_context = syscall(SYS_io_setup, 1, &context) == 0;
  struct io_uring_params parameters = {};
  const int ring = syscall(SYS_io_uring_setup, 1, &parameters);
  const struct io_uring_getevents_arg ring_argument = {.ts = (long)&(struct timespec){1}};
  while (access("start", F_OK) != 0) usleep(10000);
  CHECK_TIMEOUT("epoll_wait", epoll_wait(descriptor, &event, 1, 1000), 0);
  CHECK_TIMEOUT("sigtimedwait", sigtimedwait(&signals, 0, &(struct timespec){1}), -EAGAIN);
  if (can_copy_socket) CHECK_TIMEOUT("recv", recv(sockets[0], &event, 1, 0), -EAGAIN);
  if (ring >= 0 && (parameters.features & IORING_FEAT_EXT_ARG))
    CHECK_TIMEOUT("io_uring_enter", syscall(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG, &ring_argument, sizeof ring_argument), -ETIME);
  if (has_context)
    CHECK_TIMEOUT("io_getevents", syscall(SYS_io_getevents, context, 1, 1, &(struct io_event){}, &(struct timespec){1}), 0);
  if (can_copy_socket) {
    CHECK_TIMEOUT("splice", splice(sockets[0], 0, pipe_ends[1], 0, 1, 0), -EAGAIN);
    CHECK_TIMEOUT("Unix connect", connect(clients[0], addresses, sizes[0]), -EAGAIN);
    // Linux gives EALREADY to each call but the first.
    CHECK_TIMEOUT("TCP connect", connect(clients[1], addresses + 1, sizes[1]) < 0 && errno != EINPROGRESS && errno != EALREADY ? -1 : 0, 0);
    send(sockets[1], "x", 1, 0);
    dprintf(1, "%s partial recv\n", recv(sockets[0], &event, 2, MSG_WAITALL) == 1 ? "ok" : "wrong");
  }
  sigaddset(&signals, SIGUSR2);
  pthread_sigmask(SIG_UNBLOCK, &signals, 0);
  dprintf(1, "done %d\n", gettid());
  for (;;) dprintf(2, "%d\n", epoll_wait(descriptor, &event, 1, 3600000));
}
int main(void) {
  static int needs_stop __attribute__((used)); // `variables` cannot take it from a sample.
  pthread_t worker;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR2);
  sigprocmask(SIG_BLOCK, &signals, 0);
  signal(SIGUSR2, handle_signal);
  signal(SIGUSR1, SIG_IGN);
  const pid_t pid = getpid();
  if (fork() == 0) {
    while (kill(pid, SIGUSR1) == 0) usleep(2000);
    return 0;
  }
  pthread_create(&worker, 0, wait_for_timeouts, 0);
  for (;;) {}
}
END
start_job 1 ./program > log 2> results
pid=${rank_pids[0]}
start_session
while [[ ! -e end ]]; do
  tgfs read jobs/job/0/variables > /dev/null
  touch start
done &
reader_pid=$!
poll_until 60 grep -q '^done' log || fail_case "a call did not time out after: $(cat log)"
touch end
wait "$reader_pid" || fail_case 'a read failed'
cat log
expect_equal 'wrong results' '' "$(grep wrong log || true)"

worker_id=$(awk '/^done/ { print $2 }' log)
get_tracer_pid() { awk '/^TracerPid/ { print $2 }' "/proc/$worker_id/status"; }
# A tracer that only completes calls waits in rt_sigtimedwait.
restart_long_wait() {
  tgfs read jobs/job/0/variables > /dev/null
  tracer_pid=$(get_tracer_pid)
  grep -qs '^128 ' "/proc/$tracer_pid/syscall"
}
is_detached() { [[ $(get_tracer_pid) == 0 ]]; }
has_result_count() { (($(wc -l < results) == $1)); }

wait_until restart_long_wait
result_count=$(wc -l < results)
kill -USR2 "$pid"
wait_until has_result_count $((result_count + 1))
wait_until is_detached

wait_until restart_long_wait
result_count=$(wc -l < results)
kill -TERM "$tracer_pid"
wait_until is_detached
wait_until eval "[[ \$(get_states $worker_id) == S ]]"
expect_equal 'returns after SIGTERM' "$result_count" "$(wc -l < results)"
