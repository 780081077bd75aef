#!/bin/bash
# tgfs stops a rank whose main thread waits in pthread_join while a worker computes. Another program resumes the rank, and
# a second later stops it again, as a scheduler's suspend does. `down` leaves that program's stop in place.
# With trigger=0 the main thread computes.
. "$CASE_COMMON"
trigger=1
compile_c program -DHAS_WORKER=$trigger << 'END'
#include <pthread.h>
void* compute_forever(void* argument) { for (;;); }
int main(void) {
  pthread_t worker;
  if (!HAS_WORKER) compute_forever(0);
  pthread_create(&worker, 0, compute_forever, 0);
  pthread_join(worker, 0);
}
END
start_job 1 ./program
start_session
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -CONT "${rank_pids[0]}"
sleep 1
kill -STOP "${rank_pids[0]}"
wait_until has_states T "${rank_pids[0]}"
run_tgfs down
expect_equal "state of the rank after <$output>" T "$(get_states "${rank_pids[0]}")"
