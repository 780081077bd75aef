#!/bin/bash
# A read that stops a thread leaves an idle tgfs-tracer. No signal to it fails the next read, and it ends with the session.
. "$CASE_COMMON"
compile_c program -g <<< 'int main(void) { static int step; for (;;) step = 7; }'
start_job 1 ./program
start_session
# The case has its own PID namespace.
list_tracers() { grep -slx tgfs-tracer /proc/[0-9]*/comm | cut -d/ -f3; }
has_tracer() { [[ -n $(list_tracers) ]]; }
has_no_tracer() { ! has_tracer; }
# A spare tracer is a process that waits in `futex`. The thread that has started it has the same name, but no entry in /proc.
has_idle_tracer() {
  tracer_pids=$(list_tracers)
  [[ -n $tracer_pids ]] && is_untraced "${rank_pids[0]}" || return 1
  for pid in $tracer_pids; do grep -qs futex "/proc/$pid/wchan" || return 1; done
}
# The node server continues a stopped one, in which SIGCONT then stays blocked.
has_taken_signal() { if [[ $signal == STOP ]]; then grep -q 'ShdPnd:.0*20000$' "/proc/$1/status" && has_states S "$1"; else [[ ! -e /proc/$1 ]]; fi; }
read_step() { run_tgfs read jobs/job/0/variables; }
wait_until eval 'read_step; has_output "^main.step: 7$"'
for signal in STOP TERM KILL; do
  wait_until has_idle_tracer
  for pid in $tracer_pids; do
    kill "-$signal" "$pid"
    wait_until has_taken_signal "$pid"
  done
  read_step
  expect_status 0
  expect_output '^main.step: 7$'
done
wait_until has_tracer
run_tgfs down
wait_until has_no_tracer
