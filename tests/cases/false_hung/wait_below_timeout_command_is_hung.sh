#!/bin/bash
# A rank's script runs `timeout 600 ./listener` as one step, and then goes on. A timeout of up to an hour that outlasts the
# observation makes the verdict undetermined, also if the rank's wrapper holds the timer.
. "$CASE_COMMON"
trigger=1  # 0: the program holds the timer.

compile_c listener -g -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <poll.h>
#include <unistd.h>
int main(void) {
  struct pollfd request = {open("commands", O_RDWR), POLLIN};
  close(creat("ready", 0644));
  poll(&request, 1, TRIGGER ? -1 : 600000);
}
END
mkfifo commands
start_session
start_job 1 sh -c 'timeout 600 ./listener; echo next step'
wait_until test -e ready
run_tgfs diagnose job
expect_output '^(progressing|undetermined), '
