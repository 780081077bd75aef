#!/bin/bash
# A solver starts a helper and waits in `select` with a timeout of 63 s. After `stop` and `resume`, the solver is still the rank.
# The stop overwrites the timeout with the remaining time. With trigger=0 the solver calls `sleep`.
. "$CASE_COMMON"
trigger=1
compile_c helper <<< 'int main(void) { for (;;) pause(); }'
compile_c solver -DTRIGGER="$trigger" << 'END'
#include <sys/select.h>
#include <unistd.h>
int main(void) {
  usleep(1500000);
  if (!fork()) execl("./helper", "helper", NULL);
  for (;;) TRIGGER ? select(0, 0, 0, 0, &(struct timeval){63}) : sleep(63);
}
END
start_session
start_job 1 ./solver
wait_until pgrep -x helper
wait_until_idle
expect_ranks "${rank_pids[@]}"
sleep 3  # Less than 60 s remain.
run_tgfs write jobs/job/@all/ctl stop
run_tgfs write jobs/job/@all/ctl resume
for _ in {1..10}; do wait_until_idle; expect_ranks "${rank_pids[@]}"; done
