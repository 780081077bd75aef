#!/bin/bash
# A rank waits in a block that declares another `step` only after that call. There, `step` still means the outer one, so
# `field=main.step` gives 100, and not the memory of the inner one. With trigger=0 the inner one has another name.
. "$CASE_COMMON"
trigger=1
name=substep
((!trigger)) || name=step
compile_c program -g -O0 << END
int main(void) {
  int step = 100;
  for (;;) {
    pause();
    int $name = 7;
    sleep($name);
  }
}
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/@all:field=main.step/variables
expect_output '^ +100$'
