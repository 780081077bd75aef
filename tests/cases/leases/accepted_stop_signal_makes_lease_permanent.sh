#!/bin/bash
# A rank blocks SIGTSTP and accepts it through a signalfd, as a request for a checkpoint. `signal TSTP` is `ok` during a lease.
# After the `release`, the rank runs and receives the signal. With trigger=0 the rank also has a handler, which never runs.
. "$CASE_COMMON"
trigger=1
compile_c program -DHAS_HANDLER=$((!trigger)) << 'END'
#include <fcntl.h>
#include <signal.h>
#include <sys/signalfd.h>
void handle_signal(int number) {}
int main(void) {
  sigset_t signals = {0};
  struct signalfd_siginfo info;
  sigaddset(&signals, SIGTSTP);
  sigprocmask(SIG_BLOCK, &signals, 0);
  if (HAS_HANDLER) signal(SIGTSTP, handle_signal);
  int descriptor = signalfd(-1, &signals, 0);
  creat("ready", 0600);
  for (;;) if (read(descriptor, &info, sizeof info) > 0) creat("received", 0600);
}
END
start_job 1 ./program
wait_until test -e ready
start_session
for command in 'stop_for 1h' 'signal TSTP' release; do
  run_tgfs write jobs/job/@all/ctl "$command"
  expect_status 0
done
poll_until 3 test -e received || fail_case "the rank has not received SIGTSTP, and its state is $(get_states "${rank_pids[@]}")"
