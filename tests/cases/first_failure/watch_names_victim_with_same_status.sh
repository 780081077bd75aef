#!/bin/bash
# While the node server is paused for 2 s, rank 2 exits with 1. Half a second later the other ranks, which have lost
# their peer, exit with 1 too, as Python does after any exception. The node server notices all exits together, so
# `watch` calls no other rank the first. With trigger=0 the node server is not paused.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
compile_c program << 'EOF'
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  while (access("may_fail", F_OK)) usleep(10000);
  if (atoi(getenv("PMI_RANK")) != 2) usleep(500000);
  return 1;
}
EOF
start_session
start_job 4 ./program
wait_until tgfs read jobs/job/@0-3/status > /dev/null 2>&1
node_pid=$(get_daemon_pid login)
(
  wait_until has_monitored_ranks 4
  if ((trigger)); then kill -STOP "$node_pid"; fi
  touch may_fail
  sleep 2
  kill -CONT "$node_pid"
) &
run_tgfs watch job
expect_status 6
reject_output 'rank [013] .*as the first'
