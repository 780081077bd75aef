#!/bin/bash
# After a power loss, the unsynchronized file `epoch` of the session directory holds NUL bytes. Every later `tgfs up`
# fails, also after `tgfs down`, which exits with status 0 and leaves the file. The next front end must not reuse an
# epoch.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
start_session
kill -KILL "$(get_daemon_pid login)" "$(get_daemon_pid front_end)"
sleep 0.5
if ((trigger)); then head -c "$(stat -c %s session/epoch)" /dev/zero > zeros; cp zeros session/epoch; fi
run_tgfs up
run_tgfs down
run_tgfs up
expect_status 0
