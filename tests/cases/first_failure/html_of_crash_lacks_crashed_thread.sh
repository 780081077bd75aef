#!/bin/bash
# A worker thread of rank 1 faults in apply_boundary, while its main thread sleeps. `tgfs watch --crash` saves that
# thread's stack, and the report shows it in HTML as it does in text, instead of only the idle main thread below the
# crash's heading. With trigger=0 the main thread faults.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
compile_c solver -g -O1 -fno-inline -DUSES_THREAD=$trigger << 'EOF'
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
int* volatile boundary;
void apply_boundary(void) { *boundary = 1; }
void* run_steps(void* unused) {
  while (atoi(getenv("PMI_RANK")) != 1 || access("should_fail", F_OK)) usleep(10000);
  apply_boundary();
  return 0;
}
int main(void) {
  pthread_t thread;
  USES_THREAD ? pthread_create(&thread, 0, run_steps, 0) : run_steps(0);
  for (;;) sleep(1);
}
EOF
start_job 2 "LD_PRELOAD=${TGFS_LIBRARY%/*}/libtgfs-crash.so" ./solver
start_session
(wait_until has_breakpoints 2; touch should_fail) &
run_tgfs watch --crash
expect_status 6
run_tgfs stacks --load tgfs-report.json
expect_output 'apply_boundary'
tgfs stacks --load tgfs-report.json --format html > report.html
grep -q apply_boundary report.html || fail_case 'expected apply_boundary in report.html'
