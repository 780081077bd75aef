#!/bin/bash
# `tgfs down` after a front-end crash removes the session record beside the key, so the next session with that key and
# address has complete results.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
(umask 077; printf '%064d\n' 7 > key)
start_session --simulate 4 --key-file key --listen 127.0.0.1:7000
wait_until has_files 1 '.key.session-*7000'
((!trigger)) || kill -KILL "$(get_daemon_pid front_end)"
run_tgfs down
expect_status 0
start_session --key-file key --listen 127.0.0.1:7000
run_tgfs status --wait 4s
run_tgfs read nodes/@all/system/version
expect_status 0
