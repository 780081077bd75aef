#!/bin/bash
# A loop that moves data between two pipes with `splice` is not `hung`. With trigger=0 it uses `read` and `write`.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DUSES_SPLICE=$trigger << 'END'
#include <fcntl.h>
#include <unistd.h>
static char buffer[65536];
int main(void) {
  const int input = open("input", O_RDONLY), output = open("output", O_WRONLY);
  for (creat("ready", 0644);; usleep(10000))
    USES_SPLICE ? splice(input, 0, output, 0, sizeof buffer, 0) : write(output, buffer, read(input, buffer, sizeof buffer));
}
END
mkfifo input output
cat /dev/zero > input &
cksum output &
start_job 1 ./program
wait_until has_files 1 ready
run_tgfs diagnose job
expect_output '^(progressing|undetermined)'
