#!/bin/bash
# The owner shares a job from the standby's host, as known-issues.md advises, and later runs `tgfs share --revoke all`
# on the front end's host. If that exits with 0, no credential of the session may work any more. It exits with 0,
# `--list` is empty, and the guest still stops ranks. With trigger=0 the credential is made on the front end's host.
trigger=1
. "$CASE_COMMON"
use_mock_ssh same_host
start_session --listen 127.0.0.1 --simulate 2 --ranks-per-node 1 --standby "backup:$PWD/standby"
share_directory=$TGFS_SESSION
if ((trigger)); then share_directory=$PWD/standby; fi
run_tgfs --session "$share_directory" share --job sim --expires 1h --allow control -o guest.tgfs
((exit_status == 0)) || exit 0  # A refusal is harmless.
run_tgfs --connect guest.tgfs read jobs/sim/@all:field=state/status
expect_status 0
run_tgfs share --list
run_tgfs share --revoke all
# An error, or a message that names the other host, tells the owner that credentials may remain.
if ((exit_status != 0)) || has_output 'backup|standby'; then exit 0; fi
sleep 2
run_tgfs --connect guest.tgfs write jobs/sim/@all/ctl stop
expect_status 1
