#!/bin/bash
# A rank is not `hung` before the VTIME of its terminal read expires. With trigger=0 the read follows a timed `poll`.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DTRIGGER=$trigger << 'END'
#include <poll.h>
#include <pty.h>
#include <unistd.h>
int main(void) {
  int master, terminal;
  struct termios settings = {.c_cflag = CS8 | CREAD, .c_cc[VTIME] = 250};
  openpty(&master, &terminal, 0, &settings, 0);
  if (!TRIGGER) poll(&(struct pollfd){terminal, POLLIN}, 1, 50000);
  read(terminal, &master, 1);
}
END
start_session
start_job 1 ./program
sleep 1
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
