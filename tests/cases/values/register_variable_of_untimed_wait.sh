#!/bin/bash
# Three ranks wait without a timeout in epoll_wait, a read of a pipe and sigwaitinfo. Their step is in a callee-saved
# register. `values/` shows it, and no call returns.
. "$CASE_COMMON"
compile_c program -g -O2 << 'END'
char buffer[128];
int ends[2];
int main(int argument_count, char** arguments) {
  int step = argument_count + 40;
  pipe(ends);
  if (*arguments[1] == 'e') epoll_wait(epoll_create(1), buffer, 1, -1);
  if (*arguments[1] == 'r') read(ends[0], buffer, 1);
  if (*arguments[1] == 's') sigwaitinfo(buffer, 0);
  return step;
}
END
start_rank 0 3 ./program epoll_wait
start_rank 1 3 ./program read
start_rank 2 3 ./program sigwaitinfo
wait_until_idle
start_session
[[ $(uname -m) == x86_64 ]] || run_tgfs write jobs/job/@all/ctl stop # Elsewhere no read interrupts a sleep.
for _ in 1 2 3; do
  run_tgfs read jobs/job/@all/values/step
  expect_status 0
  expect_output '^3 members: 0-2'
  expect_output '^ +42$'
  wait_until_idle
done
