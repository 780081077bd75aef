#!/bin/bash
# Every rank spends half of its time in `advance` and half in `smooth`. Ranks 1 and 2 finish 2 s into a profile of 10 s.
# The maximum share of `advance` is near 50%, or the profile says that ranks have exited. With trigger=0 all ranks
# outlast the profile.
. "$CASE_COMMON"
trigger=1
compile_c solver -g -O0 -DEXITS_EARLY=$trigger << 'EOF'
#include <stdlib.h>
#include <unistd.h>
void advance(void) { usleep(3000); }
void smooth(void) { usleep(3000); }
int main(void) {
  const int is_short = EXITS_EARLY && atoi(getenv("PMI_RANK")) != 0;
  while (!is_short || access("should_exit", F_OK)) { advance(); smooth(); }
}
EOF
start_job 3 ./solver
start_session
(sleep 2; touch should_exit) &
run_tgfs profile --duration 10s
expect_status '[03]'
! has_output 'exited|ended|ESRCH' || exit 0
max_percent=$(sed -En 's/.* ([0-9]+)% \(.\) +advance$/\1/p' <<< "$output")
expect_at_most 'maximum share of advance, in percent' 80 "${max_percent:?}"
