#!/bin/bash
# A loop that sleeps until the cycle counter reaches a deadline is not `hung`, also if it reads the counter through a
# function pointer, a virtual function or another library. Needs x86-64. With trigger=0 it calls clock_gettime.
# timeout: 180
. "$CASE_COMMON"
trigger=1
compile_c libclock.so -shared -fPIC -O2 -DUSES_CYCLE_COUNTER=$trigger << 'END'
#include <time.h>
#include <x86intrin.h>
__attribute__((noinline)) unsigned long read_clock(void) {
  if (USES_CYCLE_COUNTER) return __rdtsc();
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000UL + now.tv_nsec;
}
END
cat > loop.c << 'END'
#include <stdlib.h>
#include <unistd.h>
unsigned long read_clock(void);
struct Methods { unsigned long (*read)(void); } const methods = {read_clock};
__attribute__((noipa)) void run_loop(unsigned long (*function)(void), const struct Methods** object) {
  for (unsigned long deadline = READ() + 900000000000UL; READ() < deadline;) usleep(1000);
}
int main(void) {
  const struct Methods** object = malloc(sizeof *object);
  *object = &methods;
  run_loop(ARGUMENT, object);
}
END
options=(-g -O2 "-DUSES_CYCLE_COUNTER=$trigger" loop.c)
gcc "${options[@]}" -o library -DREAD=read_clock -DARGUMENT=0 "$PWD/libclock.so"
gcc "${options[@]}" -o pointer -DREAD=function -DARGUMENT=read_clock libclock.so.c
gcc "${options[@]}" -o method '-DREAD=(*object)->read' -DARGUMENT=0 libclock.so.c
start_session
for job_name in library pointer method; do
  start_job 1 ./$job_name
  wait_until grep -qx $job_name "/proc/${rank_pids[-1]}/comm"
  run_tgfs diagnose $job_name
  expect_output '^(progressing|undetermined)'
  kill "${rank_pids[-1]}"
done
