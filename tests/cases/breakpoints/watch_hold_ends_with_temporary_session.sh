#!/bin/bash
# shellcheck disable=SC2015
# `watch --crash --hold 2m` runs without a session, as in the example of watch.md, and so starts a temporary one. The
# crashed rank must stay held for that time, for a debugger.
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
if ((trigger)); then unset TGFS_SESSION; else start_session; fi
(status=0; tgfs watch --crash --hold 2m job || status=$?; echo "exit status of watch: $status") > watch.log 2>&1 &
wait_until has_breakpoints 1 1
touch may_crash
wait_until grep -q 'while it was held' watch.log
sleep 5
cat watch.log
[[ -e /proc/${rank_pids[0]} ]] && has_states T "${rank_pids[0]}" || fail_case '5 s after the report, the rank has died'
