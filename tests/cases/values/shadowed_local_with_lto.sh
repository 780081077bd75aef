#!/bin/bash
# A program of two files is built with `gcc -g -flto`. It waits in a block before that block declares its own `step`, so
# `main.step` is the outer variable. With trigger=0 the build has no -flto.
. "$CASE_COMMON"
trigger=1
options=(-g)
((!trigger)) || options+=(-flto)
echo 'void exchange_halo(void) { pause(); }' > halo.c
cat > program.c << 'END'
int main(void) {
  volatile int step = 100;
  {
    exchange_halo();
    volatile int step = 5;
    step++;
  }
  return step;
}
END
gcc -w "${options[@]}" -o program halo.c program.c
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/@0:timeout=30s:field=main.step/variables
expect_output '^ +100$'
