#!/bin/bash
# Linux charges perf ring buffers to the user's locked memory, which io_uring and MSG_ZEROCOPY compare with
# RLIMIT_MEMLOCK. Both work after a stack read with 64 KiB, the default limit before Linux 5.16. Not every kernel
# makes that comparison, so the case also checks that no buffer is left.
# user: root
# timeout: 180
. "$CASE_COMMON"
trigger=1
# The counter belongs to a UID on the whole machine, so the case uses one that has no other process.
user_id=$((200000 + RANDOM))
as_user=(setpriv --reuid=$user_id --regid=$user_id --clear-groups)
ulimit -l 64
compile_c program -O1 << 'END'
#include <errno.h>
#include <linux/io_uring.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
volatile sig_atomic_t is_requested;
void request_output(int signal_number) { is_requested = 1; }
void write_output(void) {
  char buffer[8192] = {0};
  struct io_uring_params parameters = {0};
  struct iovec vector = {buffer, sizeof buffer};
  int ring = syscall(SYS_io_uring_setup, 4, &parameters);
  int has_failed = ring < 0 || syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, &vector, 1) < 0;
  dprintf(1, "io_uring: %s\n", has_failed ? strerror(errno) : "ok");
  struct sockaddr_in address = {AF_INET, htons(5000), htonl(INADDR_LOOPBACK)};
  int descriptor = socket(AF_INET, SOCK_DGRAM, 0), is_enabled = 1;
  bind(descriptor, &address, sizeof address);
  setsockopt(descriptor, SOL_SOCKET, SO_ZEROCOPY, &is_enabled, sizeof is_enabled);
  has_failed = sendto(descriptor, buffer, sizeof buffer, MSG_ZEROCOPY, &address, sizeof address) < 0;
  dprintf(1, "MSG_ZEROCOPY: %s\n", has_failed ? strerror(errno) : "ok");
}
int main(void) {
  signal(SIGUSR1, request_output);
  dprintf(1, "ready\n");
  while (!is_requested) {}
  write_output();
  pause();
}
END
start_job 1 ./program >> log
wait_until has_lines 1 log
if ((trigger)); then
  start_session
  read_stacks --timeout 30s
  expect_status 0
fi
sleep 3
kill -USR1 "${rank_pids[0]}"
wait_until has_lines 3 log
run_command cat log
expect_output '^io_uring: ok'
expect_output '^MSG_ZEROCOPY: ok'
((!trigger)) || expect_equal 'perf ring buffers' 0 "$(grep -c perf_event "/proc/$(get_daemon_pid login)/maps" || true)"
