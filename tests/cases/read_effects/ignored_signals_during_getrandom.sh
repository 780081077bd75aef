#!/bin/bash
# perf_event_open is refused. A rank keeps calling getrandom, which takes longer than the period of an ignored signal.
# The call that a read has interrupted still returns. Needs x86-64.
. "$CASE_COMMON"
[[ $(uname -m) == x86_64 ]] || exit 0
compile_c program -g -O1 << 'END'
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static char buffer[31 << 20];
int main(void) {
  signal(SIGUSR1, SIG_IGN);
  for (;;) dprintf(1, "%ld\n", syscall(SYS_getrandom, buffer, sizeof buffer, 0));
}
END
start_job 1 ./program > log
wait_until test -s log
start_session_without_perf_events
python3 -c "import os, signal, time
while True: os.kill(${rank_pids[0]}, signal.SIGUSR1), time.sleep(0.0005)" &
for _ in {1..3}; do
  run_tgfs read jobs/job/0/stack
  expect_status 0
  line_count=$(($(wc -l < log) + 2))
  poll_until 20 eval "((\$(wc -l < log) >= $line_count))" || fail_case 'getrandom did not return'
done
