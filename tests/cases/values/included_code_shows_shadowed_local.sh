#!/bin/bash
# A block declares `step`, which hides an outer one, and then includes its statements from another file. The plain name
# in `variables` is that of the inner variable. With trigger=0 the statements are in the same file.
. "$CASE_COMMON"
trigger=1
echo 'pause();' > kernel.inc
compile_c program -g -O0 -DTRIGGER="$trigger" << 'END'
#include <unistd.h>
int main(void) {
  int step = 1;
  {
    int step = 2;
#if TRIGGER
#include "kernel.inc"
#else
    pause();
#endif
  }
}
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/@0:field=main.step/variables
expect_output '^ *2$'
