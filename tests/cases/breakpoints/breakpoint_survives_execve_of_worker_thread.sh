#!/bin/bash
# A worker thread of a rank with the breakpoint `solve` calls execve. Breakpoints end at execve, so the new program,
# which has another function at that address, must not be held, and `events` must have no `breakpoint solve`.
. "$CASE_COMMON"
trigger=1
cat > source.c << 'END'
#include <pthread.h>
#include <unistd.h>
void FUNCTION(void) {}
void* restart_program(void* argument) { while (access("may_restart", F_OK)) usleep(1000); execl("./second", "second", "restarted", NULL); }
int main(int argument_count, char** arguments) {
  pthread_t thread;
  if (argument_count == 2) { sleep(1); FUNCTION(); } else if (TRIGGER) pthread_create(&thread, 0, restart_program, 0); else restart_program(0);
  for (;;) pause();
}
END
compile_c first -g -no-pie -DTRIGGER="$trigger" -DFUNCTION=solve < source.c
compile_c second -g -no-pie -DTRIGGER="$trigger" -DFUNCTION=write_output < source.c
start_session
for attempt in 1 2 3 4 5; do
  job_name=job$attempt
  rm -f may_restart
  start_job 4 ./first
  wait_until tgfs read "jobs/$job_name/@0-3/status" > /dev/null 2>&1
  tgfs events "$job_name" > "$job_name.log" &
  run_tgfs write "jobs/$job_name/@0-3/ctl" break solve
  expect_status 0
  sleep 0.3
  touch may_restart
  sleep 2.5
  run_command bash -c "cat $job_name.log; tgfs stacks $job_name --format folded"
  reject_output 'breakpoint solve'
done
