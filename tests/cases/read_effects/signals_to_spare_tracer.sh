#!/bin/bash
# A read that stops a thread leaves an idle tgfs-tracer. No signal to it fails the next read, and it ends with the session.
. "$CASE_COMMON"
compile_c program -g <<< 'int main(void) { for (volatile int step = 7;;); }'
start_job 1 ./program
start_session
# The case has its own PID namespace.
list_tracers() { grep -slx tgfs-tracer /proc/[0-9]*/comm | cut -d/ -f3; }
has_tracer() { [[ -n $(list_tracers) ]]; }
has_no_tracer() { ! has_tracer; }
has_idle_tracer() { is_untraced "${rank_pids[0]}" && has_tracer; }
read_step() { run_tgfs read jobs/job/0/values/step; }
wait_until eval 'read_step; has_output "^7$"'
for signal in STOP TERM KILL; do
  wait_until has_idle_tracer
  # The previous tracer may still be exiting, and its successor starting.
  sleep 0.2
  for pid in $(list_tracers); do kill "-$signal" "$pid" || true; done
  read_step
  expect_status 0
  expect_output '^7$'
done
wait_until has_tracer
run_tgfs down
wait_until has_no_tracer
