#!/bin/bash
# In a path that ends with `globals/NAME`, `where` examines the process's `stack` or `status`, not a variable of that
# name. With trigger=0 the selections go through a named group.
trigger=1
. "$CASE_COMMON"
compile_c program -g -O0 << 'END'
#include <stdlib.h>
#include <unistd.h>
int iteration;
int stack[4];
void write_checkpoint(void) { for (;;) pause(); }
void exchange_halo(void) { for (;;) pause(); }
int main(void) {
  iteration = 100 + atoi(getenv("PMI_RANK"));
  if (iteration == 101) write_checkpoint();
  exchange_halo();
}
END
start_job 3 ./program
wait_until_idle
start_session

# Usage: read_iteration GROUP_NAME WHERE
read_iteration() {
  if ((trigger)); then
    run_tgfs read "jobs/job/@all:where=$2:timeout=20s/globals/iteration"
  else
    run_tgfs mkdir "groups/$1"
    run_tgfs write "groups/$1/select" "jobs/job/@all:where=$2:timeout=20s"
    run_tgfs read "groups/$1/@all:timeout=20s/globals/iteration"
  fi
}
read_iteration by_stack 'stack!~exchange_halo'
expect_output '^complete: 1 of 1 members ok'
expect_output '^ +101$'
read_iteration by_field 'rank=2'
expect_output '^complete: 1 of 1 members ok'
expect_output '^ +102$'
