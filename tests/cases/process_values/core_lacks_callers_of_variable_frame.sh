#!/bin/bash
# The main thread of a process with two threads sleeps in `read`, called by an optimized function that has a
# variable-length array. gdb's backtrace of `core` reaches `main`, as that of `tgfs stacks` does.
# With trigger=0 the array has a fixed length.
# packages: gdb
. "$CASE_COMMON"
trigger=1
compile_c program -g -O2 -DIS_VARIABLE=$trigger << 'EOF'
#include <pthread.h>
#include <unistd.h>
int descriptors[2];
__attribute__((noinline)) int read_record(int size) {
  char record[IS_VARIABLE ? size : 100];
  return read(descriptors[0], record, size) + record[0];
}
void* wait_for_signal(void* argument) { for (;;) pause(); }
int main(int argument_count) {
  pthread_t thread;
  pipe(descriptors);
  pthread_create(&thread, 0, wait_for_signal, 0);
  return read_record(argument_count * 100) + 1;
}
EOF
start_session
start_rank 0 1 ./program
wait_until_idle
read_stacks
expect_output 'main;.*read_record'
tgfs read jobs/job/0/core > core
run_command gdb -batch -ex backtrace program core
expect_output '^#.* read_record '
expect_output '^#.* main '
