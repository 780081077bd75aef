#!/bin/bash
# All daemons crash, and tgfs is installed at another prefix. `tgfs up --hosts` from there recovers the session, because
# --remote-tgfs was never given. With trigger=0 the old prefix remains.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh same_host
mkdir old_prefix
cp "$(command -v tgfs)" "$(command -v tgfsd)" old_prefix
run_command old_prefix/tgfs up --hosts n1 --network 127.0.0.0/8
expect_status 0
kill_daemon n1
kill -KILL "$(get_daemon_pid front_end)"
((!trigger)) || rm -r old_prefix
run_tgfs up --hosts n1 --network 127.0.0.0/8
expect_status 0
