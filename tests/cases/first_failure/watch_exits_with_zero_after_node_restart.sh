#!/bin/bash
# A job's node server is killed, rank 1 aborts, and the node server is started again. The other ranks then exit with 0.
# `watch` has a gap in which a rank disappeared, so it names that rank and does not exit with 0.
# With trigger=0 the node server keeps running.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
export TGFS_NO_RESTART=1
trigger=1
compile_c program << 'EOF'
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  const int is_failing = atoi(getenv("PMI_RANK")) == 1;
  while (access(is_failing ? "may_abort" : "may_exit", F_OK)) usleep(20000);
  if (is_failing) abort();
}
EOF
start_session
start_job 3 ./program
wait_until tgfs read jobs/job/@0-2/status > /dev/null 2>&1
(
  wait_until has_monitored_ranks 3
  if ((trigger)); then kill_daemon login; fi
  touch may_abort
  wait_until test ! -e "/proc/${rank_pids[1]}"
  if ((trigger)); then tgfsd --role node --name login --detach; fi
  sleep 8
  touch may_exit
) &
run_tgfs watch job
expect_status '[16]'
expect_output 'rank 1'
