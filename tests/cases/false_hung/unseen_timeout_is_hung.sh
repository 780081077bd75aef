#!/bin/bash
# No wait that ends after 20 s is `hung`: recv with SO_RCVTIMEO, epoll_pwait2, io_getevents, sigwait for an alarm, or
# pause with a POSIX timer.
# timeout: 180
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <poll.h>
#include <signal.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
void handle_signal(int signal_number) {}
int main(int argument_count, char** arguments) {
  long buffer[8] = {0};
  struct timespec timeout = {20};
  if (!strcmp(arguments[1], "poll")) poll(0, 0, 20000);
  if (!strcmp(arguments[1], "epoll_pwait2")) syscall(SYS_epoll_pwait2, epoll_create1(0), buffer, 1, &timeout, 0L, 0L);
  if (!strcmp(arguments[1], "recv")) {
    int sockets[2];
    socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
    setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){20}, sizeof(struct timeval));
    recv(sockets[0], buffer, 1, 0);
  }
  if (!strcmp(arguments[1], "io_getevents")) {
    syscall(SYS_io_setup, 1, buffer);
    syscall(SYS_io_getevents, buffer[0], 1L, 1L, buffer, &timeout);
  }
  if (!strcmp(arguments[1], "sigwait")) {
    sigset_t signals = {0};
    sigaddset(&signals, SIGALRM);
    sigprocmask(SIG_BLOCK, &signals, 0);
    alarm(20);
    sigwaitinfo(&signals, 0);
  }
  if (!strcmp(arguments[1], "posix_timer")) {
    timer_t timer;
    signal(SIGRTMIN, handle_signal);
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGRTMIN}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value = timeout}, 0);
    pause();
  }
  for (volatile double value = 1;; usleep(1000)) value *= 1.000001;
}
END
start_session
hung_modes=()
if ((trigger)); then modes=(recv epoll_pwait2 io_getevents sigwait posix_timer); else modes=(poll); fi
for job_name in "${modes[@]}"; do
  start_job 1 ./program "$job_name"
  wait_until_idle
  run_tgfs diagnose "$job_name"
  expect_output '^(hung|undetermined|progressing)'
  if has_output '^hung'; then hung_modes+=("$job_name"); fi
done
expect_equal 'waits with the verdict hung' '' "${hung_modes[*]}"
