#!/bin/bash
# A worker's write to a pipe is blocked in its remainder, so the tracer stays. The main thread's epoll_wait still times out
# while an ignored signal keeps arriving. The worker still gets a handled SIGWINCH when the tracer can open no file.
# Needs x86-64.
. "$CASE_COMMON"
[[ $(uname -m) == x86_64 ]] || exit 0
compile_c program -g -O1 << 'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <unistd.h>
static char buffer[32 << 20];
static sigset_t signals;
void handle_signal(int number) { dprintf(2, "handled\n"); }
void* write_blocks(void* argument) {
  int descriptors[2];
  pthread_sigmask(SIG_UNBLOCK, &signals, 0);
  pipe(descriptors);
  const pid_t peer_pid = fork();
  while (peer_pid == 0) read(descriptors[0], buffer, sizeof buffer);
  dprintf(1, "%d %d\n", gettid(), peer_pid);
  for (;;) write(descriptors[1], buffer, sizeof buffer);
}
int main(void) {
  pthread_t worker;
  signal(SIGUSR1, SIG_IGN);
  signal(SIGWINCH, handle_signal);
  sigaddset(&signals, SIGWINCH);
  sigprocmask(SIG_BLOCK, &signals, 0);
  pthread_create(&worker, 0, write_blocks, 0);
  const int descriptor = epoll_create1(0);
  for (struct epoll_event event;;) dprintf(1, "result %d\n", epoll_wait(descriptor, &event, 1, 1000));
}
END
start_job 1 ./program > log 2> handler_log
pid=${rank_pids[0]}
wait_until grep -q '^[0-9]' log
read -r worker_id peer_pid < <(grep '^[0-9]' log)
start_session_without_perf_events

get_tracer_pid() { awk '/^TracerPid/ { print $2 }' "/proc/$1/status"; }
# A tracer that only completes calls waits in rt_sigtimedwait.
block_remainder() {
  kill -CONT "$peer_pid"
  tgfs read "nodes/@all/proc/$pid/thread_stacks" > /dev/null
  kill -STOP "$peer_pid"
  wait_until eval "[[ \$(get_states $peer_pid $worker_id) == TS ]]"
  tracer_pid=$(get_tracer_pid "$worker_id")
  grep -qs '^128 ' "/proc/$tracer_pid/syscall" && [[ $(get_tracer_pid "$pid") == "$tracer_pid" ]]
}
wait_until block_remainder

while kill -USR1 "$pid"; do sleep 0.3; done &
line_count=$(($(wc -l < log) + 2))
poll_until 20 eval "((\$(wc -l < log) >= $line_count))" || fail_case 'epoll_wait did not time out'
expect_equal 'early returns' '' "$(grep 'result -1' log || true)"

expect_equal "the worker's tracer" "$tracer_pid" "$(get_tracer_pid "$worker_id")"
prlimit --pid "$tracer_pid" --nofile=0
kill -WINCH "$pid"
poll_until 20 test -s handler_log || fail_case 'the handler of SIGWINCH did not run'
