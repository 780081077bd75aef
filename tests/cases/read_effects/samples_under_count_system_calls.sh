#!/bin/bash
# A rank spends over 80% of its time in a system call that never sleeps. At least 70% of its stacks show that call,
# unless `status` says that the kernel allows samples only in user mode. That cannot apply without perf events.
# With trigger=0 the same function computes instead.
. "$CASE_COMMON"
trigger=1
compile_c program -g -DTRIGGER="$trigger" << 'END'
#include <sys/random.h>
static char buffer[1 << 20];
void compute(int count) { for (volatile int index = 0; index < count; index++); }
void fill_buffer(void) { TRIGGER ? (void)getrandom(buffer, sizeof buffer, 0) : compute(1000000); }
int main(void) { for (;;) { compute(100000); fill_buffer(); } }
END
start_job 1 ./program
expect_calls() {
  for _ in {1..20}; do tgfs read jobs/job/0/stack; done > stacks
  expect_at_most 'stacks without the call' 6 $((20 - $(grep -c fill_buffer stacks || true)))
}
start_session
run_tgfs read jobs/job/0/status
has_output '^sampling: user_mode$' || expect_calls
run_tgfs down
start_session_without_perf_events
run_tgfs read jobs/job/0/status
expect_output '^sampling: all_modes$'
expect_calls
