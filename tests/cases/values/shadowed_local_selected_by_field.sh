#!/bin/bash
# A loop's `step` shadows an outer `step`. `field=main.step` selects the loop's, so the search for the lagging rank
# finds it.
. "$CASE_COMMON"
trigger=1
outer_name=first_step
((!trigger)) || outer_name=step
compile_c solver -g << END
#include <stdlib.h>
int main(void) {
  int $outer_name = 0, rank = atoi(getenv("PMI_RANK"));
  for (int step = 0; step < 1000; step++) if (step == (rank == 2 ? 99 : 100)) pause();
}
END
start_job 4 ./solver
wait_until_idle
start_session
run_tgfs read jobs/job/@all:filter=min:field=main.step/variables
((exit_status != 0)) || expect_output '\b99\b'
