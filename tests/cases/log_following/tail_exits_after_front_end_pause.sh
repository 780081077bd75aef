#!/bin/bash
# `tgfs tail -f` outlasts a pause of the front end above its timeout also if the pause meets one of its writes, as it always does
# while the output is blocked. With trigger=0 the pause meets a read.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
mkdir export
seq 30000 > export/log
start_session --simulate 1 --export "data=$PWD/export"
front_end_pid=$(get_daemon_pid front_end)
mkfifo pipe
tgfs tail -f -n 30000 --timeout 3s --interval 200ms data/log > pipe 2> diagnostics &
exec 3< pipe
read -r _ <&3
if ((!trigger)); then
  cat <&3 > lines &
  wait_until grep -q ' 30000$' lines
fi
wait_until_idle
kill -STOP "$front_end_pid"
run_tgfs read nodes/@all:timeout=4s/system/version  # Lasts longer than the timeout of tail.
kill -CONT "$front_end_pid"
if ((trigger)); then cat <&3 > lines & fi
echo last >> export/log
poll_until 20 grep -q ' last$' lines || fail_case "tail did not print the new line: $(cat diagnostics)"
