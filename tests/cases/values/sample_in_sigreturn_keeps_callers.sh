#!/bin/bash
# A rank handles one signal after another. A sample inside rt_sigreturn, whose program counter is past the end of the trampoline,
# still has the interrupted frames. With trigger=0 the rank ignores the signal. A privileged node server samples the kernel too.
# user: root
. "$CASE_COMMON"
trigger=1
compile_c program -O0 -DTRIGGER=$trigger << 'END'
#include <signal.h>
#include <stdio.h>
void handle_signal(int number) {}
void raise_signals(void) { puts("ready"); fflush(stdout); for (;;) raise(SIGUSR1); }
int main(void) {
  signal(SIGUSR1, TRIGGER ? handle_signal : SIG_IGN);
  raise_signals();
}
END
start_job 1 ./program > ready
wait_until has_lines 1 ready
start_session
for _ in {1..60}; do
  run_tgfs read jobs/job/0/stack
  expect_output raise_signals
  reject_output 'inferred callers'
done
