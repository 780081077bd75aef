#!/bin/bash
# An MPI program without threads of its own sleeps until its alarm arrives. Linux gives that signal to the main thread,
# unless a tracer has stopped it. A read does not divert it to a thread of the MPI library, after which the sleep would
# go on, and a `pause` would never end. With trigger=0 the reads are of `status`.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
if ((trigger)); then file_name=variables; else file_name=status; fi
CC=mpicc.openmpi compile_c program -g -O1 << 'END'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
volatile pid_t handler_thread_id;
void handle_alarm(int signal_number) { handler_thread_id = gettid(); }
int main(void) {
  static int needs_stop __attribute__((used)); // `variables` cannot take it from a sample.
  MPI_Init(0, 0);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_alarm}, 0);
  dprintf(1, "started\n");
  for (;;) {
    ualarm(3000, 0);
    if (usleep(100000) == 0 && handler_thread_id != getpid()) dprintf(1, "missed the alarm\n");
  }
}
END
mpirun.openmpi -n 1 ./program > log &
wait_until has_lines 1 log
start_session
for _ in {1..1000}; do tgfs read jobs/@all/0/$file_name > /dev/null; done
sleep 0.2
expect_equal 'alarms that did not end the sleep' 0 "$(grep -c missed log)"
