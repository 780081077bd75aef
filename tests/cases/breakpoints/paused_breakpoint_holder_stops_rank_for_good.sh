#!/bin/bash
# The node server's helper tgfs-leases is paused, and a rank then hits `break solve 1s`. The hold must end after 1 s, as
# that of `stop_for` does, or at least at `release`.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <fcntl.h>
#include <unistd.h>
void solve(void) { creat("has_continued", 0644); }
int main(void) { while (access("may_call", F_OK)) usleep(10000); solve(); for (;;) pause(); }
END
start_job 1 ./program
start_session
run_tgfs write jobs/job/0/ctl break solve 1s
expect_status 0
for pid in $(cat "/proc/$(get_daemon_pid login)"/task/*/children); do
  if ((trigger)) && [[ $(< "/proc/$pid/comm") == tgfs-leases ]]; then kill -STOP "$pid"; fi
done
touch may_call
poll_until 8 test -e has_continued || run_tgfs write jobs/job/0/ctl release
poll_until 2 test -e has_continued || fail_case "10 s after the hit, the rank has the state $(get_states "${rank_pids[0]}"): $output"
