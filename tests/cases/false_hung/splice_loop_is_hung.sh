#!/bin/bash
# A rank streams a large file to another program with `splice`, limited to about 6 MB/s. Its offset is only in the kernel,
# and /proc/PID/io does not count that call. The job is not `hung`. With trigger=0 it uses `read` and `write`.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DUSES_SPLICE=$trigger << 'END'
#include <fcntl.h>
#include <unistd.h>
static char buffer[65536];
long copy_block(int input, int output) {
  return USES_SPLICE ? splice(input, 0, output, 0, sizeof buffer, 0) : write(output, buffer, read(input, buffer, sizeof buffer));
}
int main(void) {
  const int input = open("input", O_RDONLY), output = open("channel", O_WRONLY);
  creat("ready", 0644);
  while (copy_block(input, output) > 0) usleep(10000);
}
END
truncate -s 1G input
mkfifo channel
cksum channel &
start_job 1 ./program
wait_until has_files 1 ready
run_tgfs diagnose job
expect_output '^progressing'
