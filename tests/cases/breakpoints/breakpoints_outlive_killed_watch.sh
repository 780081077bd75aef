#!/bin/bash
# `watch --crash` is killed together with its cleanup process, as by the end of its cgroup or host. A rank that aborts
# 15 s later must die, and not be held for a minute without a watch.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
ulimit -c 0
compile_c program -g << 'END'
#include <stdlib.h>
#include <unistd.h>
int main(void) { while (access("may_crash", F_OK)) usleep(10000); abort(); }
END
start_job 1 ./program
start_session
tgfs watch --crash job > watch.log 2>&1 &
watch_pid=$!
wait_until has_breakpoints 1
if ((trigger)); then
  kill -STOP "$watch_pid"
  for pid in $(cat "/proc/$watch_pid"/task/*/children); do kill -KILL "$pid"; done
fi
kill -KILL "$watch_pid"
sleep 15
touch may_crash
is_gone() { [[ ! -e /proc/$1 ]] || has_states Z "$1"; }
poll_until 10 is_gone "${rank_pids[0]}" || fail_case "10 s after its abort, the rank has the state $(get_states "${rank_pids[0]}")"
