#!/bin/bash
# `tgfs tail -f` prints the last lines of a log that is rotated and compressed while its output is blocked, also if the front end is then
# paused for longer than the timeout. No node server restarts. With trigger=0 there is no pause.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
mkdir export
seq 30000 > export/log
start_session --simulate 1 --export "data=$PWD/export"
front_end_pid=$(get_daemon_pid front_end)
mkfifo pipe
tgfs tail -f -n 30000 --timeout 1s --interval 200ms data/log > pipe 2> diagnostics &
exec 3< pipe
read -r _ <&3
echo before_rotation >> export/log
mv export/log export/log.1
echo after_rotation > export/log
gzip export/log.1
wait_until_idle
if ((trigger)); then
  kill -STOP "$front_end_pid"
  run_tgfs read nodes/@all:timeout=2s/system/version  # Lasts longer than the timeout of tail.
  kill -CONT "$front_end_pid"
fi
cat <&3 > lines &
wait_until grep -q ' after_rotation$' lines
grep -q ' before_rotation$' lines || fail_case "tail lost the last line of the rotated file: $(cat diagnostics)"
