#!/bin/bash
# A sleeping loop stores the result of a brief step in another page every 2.5 s, and exits after three steps.
# `tgfs watch --after 3s` reports no hang. With trigger=0 the results are on the stack.
. "$CASE_COMMON"
trigger=1
compile_c program -g -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <unistd.h>
struct { double value; char padding[4096]; } results[3];
void store_result(void) {
  int index = 0;
  while (results[index].value) index++;
  results[index].value = 0.3;
}
int main(void) {
  double value = 0.3;
  for (close(creat("ready", 0644)); !results[2].value; usleep(10000)) {
    if (unlink("request")) continue;
    store_result();
    if (!TRIGGER) value = 3.9 * value * (1 - value);
  }
}
END
start_session
start_job 1 ./program
wait_until test -e ready
(while sleep 2.5; do touch request; done) &
run_tgfs watch --after 3s
expect_status 0
