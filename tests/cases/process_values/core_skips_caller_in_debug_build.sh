#!/bin/bash
# A function with a fixed or a variable-length array, compiled with `-g -O0`, sleeps in `read` beside a second thread.
# gdb's backtrace of `core` has each caller, and the argument that the sleeping function keeps on its stack.
# With trigger=0 the process has one thread, so the read may interrupt it for its registers.
# packages: gdb
. "$CASE_COMMON"
trigger=1
cat > source.c << 'EOF'
#include <pthread.h>
#include <unistd.h>
int descriptors[2];
int read_record(int size) {
  char record[LENGTH];
  return read(descriptors[0], record, size) + record[0];
}
void* wait_for_signal(void* argument) { for (;;) pause(); }
int main(int argument_count) {
  pthread_t thread;
  pipe(descriptors);
  if (HAS_THREAD) pthread_create(&thread, 0, wait_for_signal, 0);
  return read_record(argument_count * 100) + 1;
}
EOF
start_session
for length in size 100; do
  compile_c "program_$length" -g -O0 -DHAS_THREAD=$trigger -DLENGTH=$length < source.c
  job_name=job_$length
  start_rank 0 1 "./program_$length"
  wait_until_idle
  tgfs read "jobs/$job_name/0/core" > core
  run_command gdb -batch -ex backtrace "program_$length" core
  expect_output '^#.* main \('
  expect_output '^#.* read_record \(size=100\)'
done
