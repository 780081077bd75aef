#!/bin/bash
# A rank with two threads runs short programs that were built with -fsanitize=address, whose leak check traces their own
# threads at the exit. Each exits with status 0, also while tgfs reads the rank's variables.
. "$CASE_COMMON"
trigger=1
compile_c helper -fsanitize=address <<< 'int main(void) { return 0; }'
compile_c program -g -O1 << 'END'
#include <pthread.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
void* compute_forever(void* argument) { for (;;); }
int main(void) {
  static int needs_stop __attribute__((used)); // `variables` cannot take it from a sample.
  pthread_t worker;
  pthread_create(&worker, 0, compute_forever, 0);
  for (int status;; usleep(1000)) {
    if (fork() == 0) _exit(execl("./helper", "helper", (char*)0));
    wait(&status);
    if (status != 0) dprintf(1, "helper failed with wait status %d\n", status);
  }
}
END
start_job 1 ./program > log 2> errors
start_session
sleep 1
expect_equal 'failed helpers without reads' 0 "$(wc -l < log)"
file_name=variables
((trigger)) || file_name=status
for _ in {1..500}; do tgfs read "nodes/login/proc/${rank_pids[0]}/$file_name" > /dev/null || true; done
expect_equal "failed helpers during 500 reads ($(head -3 errors))" 0 "$(wc -l < log)"
