#!/bin/bash
# The node server of a running job crashes, and the operator takes it off the roster. No node has reported the job's end, so
# `tgfs watch` does not exit with status 0. trigger=0 omits `tgfs remove`.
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
start_job 1 ./solver
wait_until test -e started
start_session
# A second host, without ranks.
unshare --map-current-user --pid --fork --mount-proc tgfsd --role node --name n2 > node.log &
wait_until grep -q ready node.log
tgfs watch --after 1s &
watch_pid=$!
get_switch_count() { grep "^voluntary" "/proc/$1/status" | cut -f2; }
wait_until eval '(($(get_switch_count $watch_pid) > 40))'  # It has taken several samples.
kill_daemon login
((!trigger)) || run_tgfs remove login
poll_until 5 test ! -e "/proc/$watch_pid" || exit 0
wait "$watch_pid" || exit_status=$?
expect_status 1
