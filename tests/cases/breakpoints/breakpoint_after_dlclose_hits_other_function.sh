#!/bin/bash
# A rank unloads the plug-in that has the breakpoint `solve`, and loads one without such a function, which gets the same
# address. No call of `solve` follows, so the rank must not be held, and `events` must have no `breakpoint solve`.
. "$CASE_COMMON"
trigger=1
compile_c first.so -g -shared -fPIC <<< 'int solve(void) { return 1; }'
compile_c second.so -g -shared -fPIC <<< 'int write_output(void) { return 2; }'
compile_c program -g -DTRIGGER="$trigger" << 'END'
#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>
int main(void) {
  void* plugin = dlopen("./first.so", RTLD_NOW);
  creat("ready", 0644);
  while (access("may_replace", F_OK)) usleep(10000);
  if (TRIGGER) dlclose(plugin);
  plugin = dlopen("./second.so", RTLD_NOW);
  sleep(2);
  ((int (*)(void))dlsym(plugin, "write_output"))();
  creat("has_called", 0644);
  for (;;) pause();
}
END
start_job 1 ./program
wait_until test -e ready
start_session
tgfs events job > events.log 2>&1 &
run_tgfs write jobs/job/0/ctl break solve
expect_status 0
touch may_replace
poll_until 6 test -e has_called || true
run_command bash -c 'cat events.log; tgfs read jobs/job/0/stack'
reject_output 'breakpoint solve'
test -e has_called
