#!/bin/bash
# `tgfs watch` runs before the job starts. Rank 2 exits with 1 at once, as after a missing input file, and the other
# ranks work for 6 s more. `watch` names rank 2 or exits with a nonzero status, instead of silently with 0. With
# trigger=0 rank 2 fails after 3 s.
. "$CASE_COMMON"
trigger=1
compile_c solver -g -O1 -DDELAY_SECONDS=$((trigger ? 0 : 3)) << 'EOF'
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  const int has_failed = atoi(getenv("PMI_RANK")) == 2;
  sleep(has_failed ? DELAY_SECONDS : 6);
  return has_failed;
}
EOF
start_session
(sleep 1.5; start_job 4 ./solver; wait) &
run_tgfs watch
((exit_status != 0)) || expect_output '[Rr]ank 2'
