#!/bin/bash
# gold's --gc-sections has removed the unused static locals of a running function. In `variables`, each has its initial
# value or a mark, and never bytes of the ELF header. With trigger=0 the linker is the default one.
# packages: clang
. "$CASE_COMMON"
trigger=1
linker=bfd
((!trigger)) || linker=gold
CC=clang compile_c program -g -fuse-ld=$linker -Wl,--gc-sections << 'END'
#include <unistd.h>
int main(void) {
  static int first_level = 100, second_level = 100, third_level = 100;
  return pause();
}
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/@0:timeout=30s:filter=grep:pattern=_level/variables
for name in first second third; do expect_output "main.${name}_level: (100|<optimized out>)\$"; done
