#!/bin/bash
# A rank blocks all signals for a critical section of about 50 us, and collects the pending ones with sigtimedwait or
# from a signalfd before it unblocks them. Reads of `variables` add no signal to the job.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <unistd.h>
void compute_step(void) { for (volatile int index = 0; index < 50000; index++); }
int main(int argument_count, char** arguments) {
  static int needs_stop __attribute__((used)); // `variables` cannot take it from a sample.
  sigset_t signals;
  sigfillset(&signals);
  int descriptor = argument_count > 1 ? signalfd(-1, &signals, SFD_NONBLOCK) : -1;
  for (int step = 0; step < 10000000; step++) {
    compute_step();
    sigprocmask(SIG_BLOCK, &signals, 0);
    compute_step();
    struct signalfd_siginfo info;
    int signal_number = descriptor < 0 ? sigtimedwait(&signals, 0, &(struct timespec){0})
                        : read(descriptor, &info, sizeof info) > 0 ? info.ssi_signo : -1;
    if (signal_number > 0) dprintf(1, "%s returned signal %d\n", descriptor < 0 ? "sigtimedwait" : "signalfd", signal_number);
    sigprocmask(SIG_UNBLOCK, &signals, 0);
  }
}
END
start_rank 0 2 ./program >> received_signals
start_rank 1 2 ./program signalfd >> received_signals
start_session
if ((trigger)); then file_name=variables; else file_name=stack; fi
run_command python3 -c 'import sys, time, tgfs
deadline, read_count = time.monotonic() + 15, 0
with tgfs.Session() as session:
    while time.monotonic() < deadline and read_count < 100:
        session.read(f"jobs/job/@all/{sys.argv[1]}")
        read_count += 1
print("read_count:", read_count)' $file_name
expect_status 0
expect_equal "received signals ($output)" '' "$(sort received_signals | uniq -c)"
run_tgfs read jobs/job/@0:timeout=20s/registers
expect_output '(rip|pc): 0x'
