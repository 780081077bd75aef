#!/bin/bash
# A rank's main thread sleeps, beside a helper thread. Another process keeps sending SIGUSR1, which Linux gives to the main
# thread. That also holds, with the sender's PID, while tgfs reads `registers`. With trigger=0 there is no read.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int replies[2];
pid_t sender_pid;
void handle_signal(int number, siginfo_t* info, void* context) {
  dprintf(1, gettid() == getpid() && info->si_pid == sender_pid ? "delivered\n" : "diverted\n");
  write(replies[1], "", 1);
}
// A new thread takes a pending signal when it unblocks its signals, so the sender waits for this reply.
void* run_helper(void* argument) {
  write(replies[1], "", 1);
  for (;;) pause();
}
int is_sleeping(pid_t pid) {
  char path[64], state = 0;
  sprintf(path, "/proc/%d/stat", pid);
  FILE* file = fopen(path, "r");
  fscanf(file, "%*d %*s %c", &state);
  fclose(file);
  return state == 'S';
}
int main(void) {
  pthread_t helper;
  char reply;
  pipe(replies);
  sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = handle_signal, .sa_flags = SA_SIGINFO | SA_NODEFER}, 0);
  for (sender_pid = fork(); sender_pid == 0;) {
    read(replies[0], &reply, 1);
    while (!is_sleeping(getppid())) usleep(100);
    usleep(rand() % 8000);
    kill(getppid(), SIGUSR1);
  }
  pthread_create(&helper, 0, run_helper, 0);
  for (;;) pause();
}
END
start_job 1 ./program > log
wait_until has_lines 1 log
start_session
run_command python3 -c 'import sys, time, tgfs
session, deadline = tgfs.Session(), time.monotonic() + int(sys.argv[1])
while time.monotonic() < deadline:
    session.read_bytes("jobs/job/0/registers")' $((trigger ? 3 : 0))
expect_status 0
expect_equal "diverted signals of $(wc -l < log)" 0 "$(grep -c diverted log)"
