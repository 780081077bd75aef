#!/bin/bash
# gold's --gc-sections has removed the unused variables of one source file, and -x the local symbols. None shows other bytes, and
# the remaining variables keep their values. With trigger=0 the symbols stay.
. "$CASE_COMMON"
trigger=1
link_options=()
((!trigger)) || link_options=('-Wl,-x')
cat > defaults.c << 'END'
int max_steps = 100, rank_count = 100, verbosity = 100;
static int level = 100, seed = 100;
static int step;
__attribute__((visibility("hidden"))) int hidden_step;
void set_steps(void) { step = hidden_step = 41; }
END
compile_c program -g defaults.c -fuse-ld=gold -Wl,--gc-sections "${link_options[@]}" <<< 'int main(void) { set_steps(); pause(); }'
start_job 1 ./program
wait_until_idle
start_session
for name in max_steps rank_count verbosity level seed; do
  run_tgfs read "jobs/job/@0:timeout=30s/globals/$name"
  expect_output '<optimized out>'
done
for name in step hidden_step; do
  run_tgfs read "jobs/job/@0:timeout=30s/globals/$name"
  expect_output '^ *41$'
done
