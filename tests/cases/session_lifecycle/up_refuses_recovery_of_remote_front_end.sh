#!/bin/bash
# The front end of `--front-end-host` (the default with --kubernetes) crashes, and has no supervisor. `tgfs up` must
# take the daemons back. With trigger=0 the front end runs on this host.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
options=(--hosts n1 --listen 127.0.0.1 --no-restart)
if ((trigger)); then options+=(--front-end-host n1); fi
start_session "${options[@]}"
kill -KILL "$(get_daemon_pid front_end)"
is_recovered() { run_tgfs up "${options[@]}"; ((exit_status == 0)) || { sleep 2; false; }; }
poll_until 15 is_recovered || fail_case "no recovery after 15 s: $output"
run_tgfs read jobs/job/@all/status
expect_status 0
