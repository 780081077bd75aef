#!/bin/bash
# A rank handles SIGTERM, and its helper thread waits in recv with MSG_WAITALL while old children exit. No read of `registers`
# shortens that call. With trigger=0 there is no read.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>
void handle_signal(int number) {}
void* run_helper(void* argument) {
  int sockets[2];
  char message[8];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  for (int index = 0; index < 200; index++) {
    if (fork() == 0) { while (access("reading", F_OK)) usleep(100000); usleep(index * 10000); _exit(0); }
  }
  dprintf(1, "ready\n");
  for (;;) {
    send(sockets[1], "half", 4, 0);
    dprintf(1, "disturbed: recv returned %zd of 8\n", recv(sockets[0], message, 8, MSG_WAITALL));
  }
}
int main(void) {
  pthread_t helper;
  signal(SIGTERM, handle_signal);
  pthread_create(&helper, 0, run_helper, 0);
  pthread_join(helper, 0);
}
END
start_job 1 ./program > log
wait_until has_lines 1 log
start_session; sleep 2.2; touch reading
run_command python3 -c 'import sys, time, tgfs
session, deadline, stop_count = tgfs.Session(), time.monotonic() + int(sys.argv[1]), 0
while time.monotonic() < deadline:
    text = session.read_bytes("jobs/job/0/registers").decode()
    stop_count += "eflags" in text or "pstate" in text
print(stop_count)' $((trigger ? 3 : 0))
expect_status 0
expect_equal 'short recv calls' 0 "$(grep -c disturbed log)"
