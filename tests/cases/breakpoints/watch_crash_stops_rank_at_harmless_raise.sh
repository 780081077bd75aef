#!/bin/bash
# A healthy rank calls raise(SIGUSR1), which it handles, while another thread is in a blocking write of 1 MiB. `watch
# --crash` holds only an abort, MPI_Abort or a fatal signal, so the write must return its full count.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
compile_c program -g << 'END'
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
char buffer[1 << 20];
int descriptors[2];
void request_checkpoint(int signal_number) {}
void* write_block(void* argument) {
  dprintf(1, "write returned %zd\n", write(descriptors[1], buffer, sizeof buffer));
  close(descriptors[1]);
  return 0;
}
int main(void) {
  signal(SIGUSR1, request_checkpoint);
  pipe(descriptors);
  pthread_t thread;
  pthread_create(&thread, 0, write_block, 0);
  while (access("may_raise", F_OK)) usleep(10000);
  raise(SIGUSR1);
  for (char block[4096]; read(descriptors[0], block, sizeof block) > 0;);
  pthread_join(thread, 0);
}
END
options=()
if ((trigger)); then options=(--crash); fi
start_job 1 ./program > program.log
start_session
(wait_until has_monitored_ranks 1; ((!trigger)) || wait_until has_breakpoints 1; touch may_raise) &
run_tgfs watch "${options[@]}" job
expect_status 0
expect_equal 'output of the rank' 'write returned 1048576' "$(< program.log)"
