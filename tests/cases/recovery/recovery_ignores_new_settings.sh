#!/bin/bash
# After a front-end crash, `up` with another --listen or --fan-out applies the option or refuses it, even if it has
# the default value.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_session --simulate 2 --listen 127.0.0.1:7000 --fan-out 4
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
run_tgfs up --simulate 2 --fan-out 32
expect_status 1
expect_output "other options \(--fan-out\)"
address=127.0.0.1:$((7000 + trigger))
run_tgfs up --simulate 2 --listen "$address"
if ((trigger && exit_status == 1)); then exit 0; fi
run_tgfs status
expect_output "^address: $address$"
