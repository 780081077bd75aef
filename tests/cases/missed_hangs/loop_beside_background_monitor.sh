#!/bin/bash
# A rank starts a monitor in the background, and enters an endless loop. The job is `stalled`.
# With trigger=0 there is no monitor.
# packages: procps
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DHAS_MONITOR=$trigger << 'END'
#include <fcntl.h>
#include <stdlib.h>
int main(void) {
  if (HAS_MONITOR) system("vmstat 1 > monitor.log &");
  for (creat("ready", 0644);;) {}
}
END
start_job 1 ./program
wait_until has_files 1 ready
run_tgfs diagnose
expect_output '^stalled'
expect_output '^Suspect 1  \[1 rank: 0\]'
