#!/bin/bash
# A rank that handles SIGALRM but has set no alarm waits for a FIFO that nobody opens. The job is `stalled`.
# With trigger=0 it has no handler.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -DHAS_HANDLER=$trigger << 'END'
#include <fcntl.h>
#include <signal.h>
void handle_alarm(int signal_number) {}
int main(void) {
  if (HAS_HANDLER) signal(SIGALRM, handle_alarm);
  creat("ready", 0644);
  open("input", O_RDONLY);
}
END
mkfifo input
start_job 1 ./program
wait_until has_files 1 ready
run_tgfs diagnose
expect_output '^stalled'
expect_output '^Suspect 1  \[1 rank: 0\]'
