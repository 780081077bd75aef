#!/bin/bash
# NUL bytes in the file `epoch`, as after a power loss, do not prevent `tgfs up`.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_session
kill -KILL "$(get_daemon_pid login)" "$(get_daemon_pid front_end)"
sleep 0.5
if ((trigger)); then head -c "$(stat -c %s session/epoch)" /dev/zero > zeros; cp zeros session/epoch; fi
run_tgfs up
run_tgfs down
run_tgfs up
expect_status 0
