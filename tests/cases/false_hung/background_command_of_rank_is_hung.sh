#!/bin/bash
# A rank starts a CPU-bound command with `system("... &")` and reads its result from a FIFO. The command computes, so the
# job is not `hung`. With trigger=0 the command's shell stays its parent.
. "$CASE_COMMON"
trigger=1
compile_c program -g -DIS_ORPHAN=$trigger << 'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  char result[99];
  if (IS_ORPHAN) system("gzip < /dev/urandom 3> result > /dev/null &");
  else popen("gzip < /dev/urandom 3> result > /dev/null", "r");
  read(open("result", O_RDONLY), result, sizeof result);
}
END
mkfifo result
start_job 1 ./program
sleep 1
run_tgfs diagnose
expect_output '^progressing'
