#!/bin/bash
# The node server restarts during `tgfs watch --pids`, and the process then exits. The command ends, with status 1 if it could
# no longer watch the process. trigger=0 omits the restart.
. "$CASE_COMMON"
trigger=1
compile_c solver << 'END'
#include <fcntl.h>
#include <unistd.h>
int main(void) {
  close(creat("started", 0644));
  for (volatile double value = 0.3; access("finish", F_OK); usleep(5000))
    for (int index = 0; index < 1000000; index++) value = 3.9 * value * (1 - value);
}
END
start_process ./solver
wait_until test -e started
start_session
tgfs watch --after 1s --pids "${rank_pids[0]}" &
watch_pid=$!
get_switch_count() { grep "^voluntary" "/proc/$1/status" | cut -f2; }
wait_until eval '(($(get_switch_count $watch_pid) > 40))'  # It has taken several samples.
((!trigger)) || { kill_daemon login; tgfsd --role node --detach; }
touch finish
poll_until 8 test ! -e "/proc/$watch_pid" || fail_case 'tgfs watch still runs 8 s after the exit of its process'
wait "$watch_pid" || exit_status=$?
expect_status '[01]'
