#!/bin/bash
# A rank that has a handler of SIGSEGV raises signals that it handles. `break @crash` must not cut short the write of another thread.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
compile_c program -g -DTRIGGER="$trigger" << 'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
char buffer[1 << 20];
int descriptors[2];
void count_signal(int signal_number) {}
void* write_block(void* argument) {
  dprintf(1, "write returned %zd\n", write(descriptors[1], buffer, sizeof buffer));
  close(descriptors[1]);
  return 0;
}
int main(void) {
  signal(SIGSEGV, count_signal);
  signal(SIGUSR1, count_signal);
  pipe(descriptors);
  pthread_t thread;
  pthread_create(&thread, 0, write_block, 0);
  while (access("may_raise", F_OK)) usleep(10000);
  if (TRIGGER) raise(SIGUSR1), raise(SIGSEGV);
  for (char block[4096]; read(descriptors[0], block, sizeof block) > 0;);
  pthread_join(thread, 0);
}
END
start_job 1 ./program > program.log
start_session
wait_until tgfs write jobs/job/0/ctl break @crash
touch may_raise
wait_until test -s program.log
wait_until test ! -e "/proc/${rank_pids[0]}"
check_known_issue expect_equal 'output of the rank' 'write returned 1048576' "$(< program.log)"
