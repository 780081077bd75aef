#!/bin/bash
# A rank that has computed for seconds, and was the rank when a named group was selected, can still be read and killed
# through that group while it runs a subcommand with system().
# user: root
. "$CASE_COMMON"
trigger=1
compile_c solver << 'END'
#include <fcntl.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int main(void) {
  while (clock() < 3 * CLOCKS_PER_SEC) {}
  close(creat("ready", 0644));
  while (access("should_convert", F_OK)) usleep(10000);
  system("./convert");
  for (;;) pause();
}
END
compile_c convert <<< 'int main(void) { for (;;) pause(); }'
start_job 1 ./solver
wait_until has_files 1 ready
start_mounted_session
mkdir mnt/groups/hang
echo jobs/job/@all > mnt/groups/hang/select
((!trigger)) || touch should_convert
sleep 1
run_tgfs read groups/hang/@all/stack
expect_status 0
run_tgfs write groups/hang/@all/ctl kill
expect_status 0
