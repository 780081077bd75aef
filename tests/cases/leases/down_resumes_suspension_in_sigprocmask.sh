#!/bin/bash
# A rank that often changes its signal mask, as swapcontext does, has handled `signal TSTP` without a stop. Another program
# later sends SIGSTOP, so `down` leaves the rank stopped. With trigger=0 the rank makes another system call.
. "$CASE_COMMON"
trigger=1
compile_c program -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>
void record_signal(int number) { close(creat("handled", 0644)); }
int main(void) {
  sigset_t mask;
  sigemptyset(&mask);
  signal(SIGTSTP, record_signal);
  close(creat("ready", 0644));
  for (;;) TRIGGER ? sigprocmask(SIG_SETMASK, &mask, 0) : getppid();
}
END
start_job 1 ./program
wait_until has_files 1 ready
start_session
run_tgfs write jobs/job/@all/ctl 'signal TSTP'
wait_until has_files 1 handled
wait_until has_no_hold "$(get_daemon_pid login)" "${rank_pids[0]}"
for _ in {1..50}; do  # Until the stop is at the return of a system call.
  kill -STOP "${rank_pids[0]}"
  wait_until has_states T "${rank_pids[0]}"
  grep -q '^-1' "/proc/${rank_pids[0]}/syscall" || break
  kill -CONT "${rank_pids[0]}"
  sleep 0.05
done
run_tgfs down
expect_equal 'state after down' T "$(get_states "${rank_pids[0]}")"
