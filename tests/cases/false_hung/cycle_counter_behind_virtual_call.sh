#!/bin/bash
# A loop sleeps until a deadline, and reads the cycle counter in a virtual function of a library. It is not `hung`.
# Needs x86-64. With trigger=0 that function calls `time`.
. "$CASE_COMMON"
trigger=1
echo 'struct Clock { virtual unsigned long read_ticks() = 0; }; Clock* create_clock();' > clock.h
CC=g++ compile_c clock.so -O2 -shared -fPIC -DREADS_CYCLES=$trigger << 'END'
#include <time.h>
#include <x86intrin.h>
#include "clock.h"
struct FastClock : Clock { unsigned long read_ticks() override { return READS_CYCLES ? __rdtsc() : time(0); } };
Clock* create_clock() { return new FastClock; }
END
CC=g++ compile_c program -g -O2 -Wl,-z,now ./clock.so << 'END'
#include <fcntl.h>
#include <unistd.h>
#include "clock.h"
int main() {
  Clock* clock = create_clock();
  const unsigned long deadline = clock->read_ticks() + 900000000000UL;
  for (creat("ready", 0644); clock->read_ticks() < deadline;) usleep(10000);
}
END
start_job 1 ./program
wait_until has_files 1 ready
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
