#!/bin/bash
# A position-independent program is linked with `--gc-sections`, which removes an unused function of over 4 KiB. Its
# debug information stays at address 0 and overlaps the code of `main`. The lines and the variables are those of the
# functions on the stack, as in gdb, and not those of the removed function. With trigger=0 the linker keeps the
# function.
# packages: clang
. "$CASE_COMMON"
trigger=1
link_options=()
if ((trigger)); then link_options=('-Wl,--gc-sections'); fi
write_source() {
  cat << 'END'
#include <unistd.h>
volatile long total;
void unused_solver(int tolerance) {
END
  for index in {1..400}; do echo "  total += tolerance * $index;"; done
  cat << 'END'
}
#line 1000
void wait_for_halo(int step) { for (;;) pause(); }
int main(void) { wait_for_halo(42); }
END
}
start_session
for job_name in gcc clang; do
  write_source | CC=$job_name compile_c solver_$job_name -g -ffunction-sections "${link_options[@]}"
  start_job 1 ./solver_$job_name
done
wait_until_idle
run_command sh -c 'for job in gcc clang; do tgfs read jobs/$job/0/stack_source; tgfs read jobs/$job/0/variables; done'
expect_output '^main at solver_gcc.c:1001$'
expect_output '^main at solver_clang.c:1001$'
reject_output 'unused_solver'
expect_equal 'lines with the argument' 2 "$(grep -c '^wait_for_halo.step: 42$' <<< "$output")"
