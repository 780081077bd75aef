#!/bin/bash
# The launcher reaps each rank as soon as it has exited with status 7. From Linux 6.15 on, `events` has every exit
# status; without it, `watch` misses the failure and exits with 0. In the control, the launcher reaps at the end.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
[[ $(printf '%s\n' 6.15 "$(uname -r)" | sort -V | head -1) == 6.15 ]] || exit 0
compile_c launcher -DTRIGGER="$trigger" << 'END'
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  if (argument_count == 1) {  // A rank.
    while (access("may_exit", F_OK)) usleep(50000);
    usleep(atoi(getenv("PMI_RANK")) * 5000);
    return 7;
  }
  for (int rank = 0; rank < 100; rank++) {
    char job_entry[64], rank_entry[64];
    sprintf(job_entry, "PMI_JOBID=%s", arguments[1]);
    sprintf(rank_entry, "PMI_RANK=%d", rank);
    if (fork() == 0) execle(arguments[0], arguments[0], NULL, (char*[]){job_entry, rank_entry, "PMI_SIZE=100", NULL});
  }
  while (!TRIGGER && access("may_reap", F_OK)) usleep(10000);
  while (wait(NULL) > 0);
}
END
start_session
for attempt in {1..20}; do
  rm -f may_exit may_reap
  ./launcher "job$attempt" &
  wait_until tgfs read "jobs/job$attempt/@0-99/status" > /dev/null 2>&1
  (wait_until has_monitored_ranks 100; touch may_exit) &
  tgfs events "job$attempt" > events.log || true
  touch may_reap
  output=$(< events.log)
  reject_output ': exited$'
done
