#!/bin/bash
# A rank updates its step and its field 50 times a second, and keeps them in global variables, as Fortran modules do.
# `state_changed` of `progress` is not `false` (docs/diagnosis.md, `progress`). With trigger=0 the variables are local.
. "$CASE_COMMON"
trigger=1
if ((trigger)); then storage_class=static; else storage_class=auto; fi
compile_c program -g -O0 -DSTORAGE_CLASS=$storage_class << 'END'
#include <unistd.h>
int main(void) {
  STORAGE_CLASS long step = 0;
  STORAGE_CLASS double field[100] = {0};
  for (;; step++) { field[step % 100] += step * 0.37; usleep(20000); }
}
END
start_job 1 ./program
start_session
for _ in 1 2 3; do sleep 0.5; run_tgfs read jobs/job/0/progress; done
expect_output 'state_changed: (true|unknown)'
