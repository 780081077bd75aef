#!/bin/bash
# A loop's `step` shadows an outer `step`. `variables` lists both as `main.step`, the hidden one first, so
# `field=main.step` gives the hidden one, and the manual's search for the lagging rank names all ranks with step 0.
# expected_failure: strict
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
