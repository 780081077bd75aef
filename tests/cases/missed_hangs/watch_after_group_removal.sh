#!/bin/bash
# `tgfs watch --group` does not exit with status 0 if its group is removed while the process runs.
. "$CASE_COMMON"
trigger=1
compile_c worker <<< 'int main(void) { for (volatile double value = 0;; value += 0.5) {} }'
start_process ./worker
start_session
run_tgfs mkdir groups/workers
run_tgfs write groups/workers/select "nodes/login/proc/@${rank_pids[0]}"
(status=0; tgfs watch --group workers --after 2s || status=$?; echo "$status" > watch_status) &
sleep 2
((trigger == 0)) || run_tgfs rmdir groups/workers
poll_until 10 test -s watch_status || true
kill -0 "${rank_pids[0]}"
[[ $(cat watch_status 2> /dev/null || true) != 0 ]] || fail_case 'tgfs watch exited with status 0 while the process runs'
