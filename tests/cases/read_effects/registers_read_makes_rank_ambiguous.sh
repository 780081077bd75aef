#!/bin/bash
# A rank with a background monitor is in the last minute of a long `sleep`. It is still the rank after a read of `registers`.
# With trigger=0 the sleep has an hour left.
. "$CASE_COMMON"
trigger=1
compile_c monitor <<< 'int main(void) { for (;;) pause(); }'
compile_c program -g -DSLEEP_SECONDS=$((trigger ? 61 : 3600)) << 'END'
#include <unistd.h>
int main(void) {
  if (fork() == 0) { sleep(2); execl("./monitor", "monitor", (char*)0); }
  for (;;) sleep(SLEEP_SECONDS);
}
END
start_job 1 ./program
wait_until pgrep -x monitor
wait_until_idle
start_session
run_tgfs read jobs/job/@all/registers
expect_status 0
is_rank_absent() { ! tgfs read jobs/job/@all/status > /dev/null; }
poll_until 2 is_rank_absent || true
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
