#!/bin/bash
# After the crash of a front end that was started with `tgfsd`, `tgfs up --front-end-only --hosts n1,n2` is refused, or
# else results name n2, which has not joined.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
(umask 077; printf 'ab%.0s' {1..32} > own_key)
options=(--listen 127.0.0.1:7000 --key-file own_key)
if ((trigger)); then tgfsd --role front_end "${options[@]}" --detach; else start_session --front-end-only --hosts n1 "${options[@]}"; fi
tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file own_key --detach
wait_until eval '! is_daemon_absent n1'
sleep 1.5  # A front end with a fixed port first waits for the daemons of a predecessor.
kill -KILL "$(get_daemon_pid front_end)"
run_tgfs up --front-end-only --hosts n1,n2 "${options[@]}"
((exit_status != 1)) || exit 0
run_tgfs read nodes/@all/system/version
expect_output 'missing_nodes: n2'
