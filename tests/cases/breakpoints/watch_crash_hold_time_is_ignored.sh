#!/bin/bash
# `watch --crash --hold 2s` releases the crashed rank after 2 s. The rank must then die.
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
ulimit -c 0
compile_c program -g << 'END'
#include <stdlib.h>
#include <unistd.h>
int main(void) { while (access("may_crash", F_OK)) usleep(10000); abort(); }
END
options=()
if ((trigger)); then options=(--hold 2s); fi
start_job 1 ./program
start_session
(wait_until has_breakpoints 1; touch may_crash) &
run_tgfs watch --crash "${options[@]}" job
expect_status 6
expect_output 'while it was held'
is_gone() { [[ ! -e /proc/$1 ]] || has_states Z "$1"; }
poll_until 15 is_gone "${rank_pids[0]}" ||
  fail_case "15 s after the exit of watch, the rank has the state $(get_states "${rank_pids[0]}")"
