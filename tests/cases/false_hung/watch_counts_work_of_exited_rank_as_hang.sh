#!/bin/bash
# Rank 1 works through 90 items for 9 s and exits. Rank 0 waits for an external program, which answers 5 s after that.
# No rank works for only 5 s, so `tgfs watch --after 10s` exits with status 0 at the job's end.
# With trigger=0 rank 1 waits for the same answer instead of exiting.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DEXITS_EARLY=$trigger << 'END'
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  if (atoi(getenv("PMI_RANK")) == 1) {
    for (int item = 0; item < 90; item++) usleep(100000);
    close(creat("output", 0644));
    if (EXITS_EARLY) return 0;
  }
  open("answer", O_RDONLY);
}
END
mkfifo answer
start_session
start_job 2 ./program
(wait_until has_files 1 output; sleep 5; : > answer) &
sleep 0.5
run_tgfs watch job --after 10s --exit-on stalled
expect_status 0
