#!/bin/bash
# perf_event_open is refused. Two ranks compute, and keep making large writes to a blocking pipe. Rank 1 also sleeps briefly.
# Some stack of each is in the computation. With trigger=0 the writes have 8 bytes.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
static char buffer[TRIGGER ? 1 << 15 : 8];
void compute_step(void) { for (volatile int step = 0; step < 20000000; step++); }
int main(void) {
  int descriptors[2];
  pipe(descriptors);
  for (;; compute_step()) {
    write(descriptors[1], buffer, sizeof buffer);
    read(descriptors[0], buffer, sizeof buffer);
    if (atoi(getenv("PMI_RANK")) == 1) usleep(2000);
  }
}
END
start_job 2 ./program
start_session_without_perf_events
for _ in {1..3}; do
  for rank in 0 1; do tgfs read jobs/job/@$rank:timeout=700ms/stack &>> stacks.$rank || true; done
done
cat stacks.*
expect_equal 'files without compute_step' '' "$(grep -L compute_step stacks.* || true)"
