#!/bin/bash
# A rank takes work tickets from a System V semaphore, 50 in a second, and exits when none is left. Each semop succeeds and
# changes the kernel's counter, so the recurring registers and memory prove no hang. Needs perf events to fail.
. "$CASE_COMMON"
trigger=1  # 0: the rank also counts its tickets in memory.

compile_c program -g -O1 -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <sys/sem.h>
#include <unistd.h>
volatile int ticket_count;
int main(void) {
  int semaphore = semget(IPC_PRIVATE, 1, 0600);
  semctl(semaphore, 0, SETVAL, 30000);
  struct sembuf operation = {0, -1, IPC_NOWAIT};
  close(creat("ready", 0644));
  while (semop(semaphore, &operation, 1) == 0) {
    if (!TRIGGER) ticket_count++;
    usleep(20000);
  }
}
END
start_session
start_job 1 ./program
wait_until test -e ready
run_tgfs diagnose job
expect_output '^(progressing|undetermined), '
