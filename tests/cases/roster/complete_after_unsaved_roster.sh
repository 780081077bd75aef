#!/bin/bash
# Nodes that join while the disk of the session directory is full are refused, or else are known to the next front
# end.
# user: root
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
mkdir disk
mount -t tmpfs -o size=1m tmpfs disk
export TGFS_SESSION=$PWD/disk/session
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_session --front-end-only --listen 127.0.0.1:7000 --key-file key
sleep 1.5
((!trigger)) || head -c 2M /dev/zero > disk/filler || true
run_command tgfsd --role simulation --simulate 128 --ranks-per-node 1 --join 127.0.0.1:7000 --key-file key --detach
((exit_status == 0)) || exit 0  # Refused joins are acceptable.
rm -f disk/filler
tgfs status --wait 20s > /dev/null
run_tgfs read nodes/@all:filter=count/system/version
expect_output '^complete: 128 of 128'
sleep 5
kill -KILL "$(get_daemon_pid front_end)"
run_tgfs up
run_tgfs read nodes/@all:filter=count/system/version
has_output '^partial|^complete: 128 of 128' || ((exit_status == 1)) || fail_case "expected 128 nodes or a partial result, got: $output"
