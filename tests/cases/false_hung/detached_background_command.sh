#!/bin/bash
# A rank waits for a FIFO that its computing background command, which has neither its variables nor its process group,
# will open. The job is not `hung`. With trigger=0 the command inherits the variables.
. "$CASE_COMMON"
trigger=1
compile_c program -g -DCLEARS_VARIABLES=$trigger << 'END'
#include <fcntl.h>
#include <stdlib.h>
int main(void) {
  if (CLEARS_VARIABLES) system("env -i setsid sh -c ': > ready; sha256sum /dev/zero; : > result' &");
  else system("sh -c ': > ready; sha256sum /dev/zero; : > result' &");
  open("result", O_RDONLY);
}
END
mkfifo result
start_job 1 ./program
wait_until has_files 1 ready
run_tgfs diagnose job
expect_output '^(progressing|undetermined)'
