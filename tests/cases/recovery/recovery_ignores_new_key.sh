#!/bin/bash
# `tgfs up --key-file NEW_KEY` does not continue a session that has another key.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
for name in old_key new_key; do (umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > "$name"); done
start_session --front-end-only --hosts n1 --listen 127.0.0.1:7000 --key-file old_key
front_end_pid=$(get_daemon_pid front_end)
if ((trigger)); then kill -TERM "$front_end_pid"; else run_tgfs down; fi
wait_until test ! -e "/proc/$front_end_pid"
run_tgfs up --front-end-only --hosts n1 --listen 127.0.0.1:7000 --key-file new_key
((exit_status != 1)) || exit 0
run_command tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file old_key --detach
expect_status 1
run_command tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file new_key --detach
expect_status 0
