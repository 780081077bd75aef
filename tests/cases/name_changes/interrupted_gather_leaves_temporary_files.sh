#!/bin/bash
# `tgfs cp --gather` gets SIGTERM during its copies. An unfinished replacement must leave no temporary file. With
# trigger=0 it gets no signal.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1} backup
truncate -s 400M hosts/sim{0,1}/checkpoint
start_session --simulate 2 --export 'data=hosts/{node}'
tgfs cp --gather data/checkpoint backup &
copy_pid=$!
has_open_copy() { [[ -n $(find /proc/$copy_pid/fd -lname "$PWD/backup/*" 2> /dev/null) ]]; }
if ((trigger)); then
  until has_open_copy; do kill -0 $copy_pid; done
  kill -TERM $copy_pid
fi
wait $copy_pid || true
run_tgfs down
expect_equal 'temporary files' '' "$(find backup -type f ! -name checkpoint -printf '%p (%s bytes) ')"
