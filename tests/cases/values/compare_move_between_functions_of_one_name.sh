#!/bin/bash
# A rank moves from one static function `run_step` to another with the same caller. Neither report has both, so they
# show the same frames. `--compare` does not call the rank unmoved (docs/stacks.md, Saved reports).
. "$CASE_COMMON"
trigger=1
echo 'static void run_step(void) { pause(); } void (*output_step)(void) = run_step;' > output.c
compile_c program -g output.c << 'END'
#include <signal.h>
extern void (*output_step)(void);
static void run_step(void) { pause(); }
static void ignore_signal(int number) {}
int main(int argument_count, char** arguments) {
  signal(SIGUSR1, ignore_signal);
  for (void (*step)(void) = run_step;; step = atoi(arguments[1]) ? output_step : run_step) {
    dprintf(1, "step\n");
    step();
  }
}
END
start_job 1 ./program $trigger > steps
wait_until has_lines 1 steps
wait_until_idle
start_session
tgfs stacks job --format json > earlier.json
run_tgfs stacks job --compare earlier.json --format json
expect_output '"unmoved": "0"'
kill -USR1 "${rank_pids[0]}"
wait_until has_lines 2 steps
wait_until_idle
run_tgfs stacks job --compare earlier.json --format json
if ((trigger)); then expect_output '"undecided": "0"'; else expect_output '"unmoved": "0"'; fi
