#!/bin/bash
# The node server's first opens of the program fail with EMFILE, as when concurrent reads hold every descriptor. The stack
# still has its names. With trigger=0 no open fails.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'void wait_for_input(void) { pause(); } int main(void) { wait_for_input(); }'
compile_c refuse_opens.so -shared -fPIC -DFAILURE_COUNT=$((trigger * 10)) << 'END'
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
enum { kCurrentDirectory = -100, kPathFlag = 010000000 };
static _Atomic int open_count;
int open(const char* path, int flags, int mode) {
  char target[64] = "";
  if (!(flags & kPathFlag) && strstr(path, "/fd/")) readlink(path, target, sizeof target - 1);
  if (strcmp(target, "/tmp/case/program") || open_count++ >= FAILURE_COUNT) return syscall(SYS_openat, kCurrentDirectory, path, flags, mode);
  symlink(path, "/tmp/case/refused");
  errno = EMFILE;
  return -1;
}
int open64(const char*, int, int) __attribute__((alias("open")));
END
start_job 1 ./program
wait_until_idle
LD_PRELOAD=$PWD/refuse_opens.so start_session
run_tgfs read jobs/job/@all:timeout=30s/stack
expect_status 0
expect_output wait_for_input
((!trigger)) || test -L refused || fail_case 'no open has failed'
