#!/bin/bash
# `results/last` is the latest write of the reader's process session, or an error. The standby's host is disconnected
# between a client's open and its `resume`, which times out. The client exits, so its `unknown` report is never sent.
# After the network has returned, `results/last` is the `complete` report of the earlier `stop`. With trigger=0, a node
# server is paused instead.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}"
wait_until has_counter primary nodes_up 4
start_standby
run_command ./on_standby tgfs write jobs/sim/@all/ctl stop
expect_output '^complete'

./on_standby python3 - << 'END' &
import os, pathlib, time, tgfs
file = tgfs.Session().open("jobs/sim/@all/ctl", os.O_RDWR, timeout="4s")
pathlib.Path("is_open").touch()
while not os.path.exists("has_fault"):
    time.sleep(0.05)
file.write("resume\n")
END
writer_pid=$!
wait_until test -e is_open
if ((trigger)); then disconnect_host standby; else kill -STOP $(pgrep -f -- '--role simulation'); fi
touch has_fault
wait "$writer_pid" || true
connect_host standby
wait_until has_counter standby standbys 1
run_command ./on_standby tgfs read results/last
reject_output '^complete'
