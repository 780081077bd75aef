#!/bin/bash
# Rank 1 computes during most of the observation and then exits, while rank 0 waits for an external program. A rank
# advanced during the observation, so the job is not `hung`. With trigger=0 rank 1 waits instead of exiting.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DEXITS_EARLY=$trigger -lm << 'END'
#include <fcntl.h>
#include <math.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  if (atoi(getenv("PMI_RANK")) == 1) {
    volatile double sum = 0;
    while (access("finish", F_OK)) for (int index = 0; index < 100000; index++) sum += sin(sum) + 2;
    if (EXITS_EARLY) return 0;
  }
  open("answer", O_RDONLY);
}
END
mkfifo answer
start_session
start_job 2 ./program
sleep 1
(sleep 4; touch finish) &
run_tgfs diagnose job --samples 20
expect_output '^(progressing|undetermined)'
