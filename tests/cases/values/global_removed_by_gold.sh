#!/bin/bash
# gold's --gc-sections has removed the unused globals of one source file. Each reads as its initial value, as a mark or
# as an error, and never as bytes of the ELF header. With trigger=0 the linker is the default one.
. "$CASE_COMMON"
trigger=1
linker=bfd
((!trigger)) || linker=gold
echo 'int max_steps = 100, rank_count = 100, verbosity = 100, level = 100, seed = 100;' > defaults.c
compile_c program -g defaults.c -fuse-ld=$linker -Wl,--gc-sections <<< 'int main(void) { pause(); }'
start_job 1 ./program
wait_until_idle
start_session
wrong_values=''
for name in max_steps rank_count verbosity level seed; do
  run_tgfs read "jobs/job/0/globals/$name"
  [[ $exit_status != 0 || $output == 100 || $output == '<'*'>' ]] || wrong_values+="$name=$output "
done
expect_equal 'values other than 100' '' "$wrong_values"
