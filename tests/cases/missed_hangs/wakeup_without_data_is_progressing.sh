#!/bin/bash
# Two deadlocked reads that a profiler interrupts with SIGPROF are not `progressing`.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline -DHAS_PROFILER=$trigger << 'END'
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
void take_sample(int signal_number) {}
void receive_halo(int descriptor) { char byte; read(descriptor, &byte, 1); }
int main(void) {
  timer_t timer;
  signal(SIGPROF, take_sample);
  timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGPROF}, &timer);
  if (HAS_PROFILER) timer_settime(timer, 0, &(struct itimerspec){{0, 10000000}, {0, 10000000}}, 0);
  int rank = atoi(getenv("PMI_RANK")), descriptors[] = {open("halo.0", O_RDWR), open("halo.1", O_RDWR)};
  receive_halo(descriptors[rank]);
  write(descriptors[1 - rank], "", 1);
}
END
mkfifo halo.0 halo.1
start_session
start_job 2 ./program
sleep 1
run_tgfs diagnose
expect_output '^stalled'
