#!/bin/bash
# A job with umask 000 runs below `tgfs allow-tracing`. The operator starts a session with umask 077, and copies a file of mode 666. A new
# file gets the source's mode less the umask (docs/tools.md), so it must be private. With trigger=0 the rank starts without allow-tracing.
# user: root
. "$CASE_COMMON"
trigger=1
use_mock_yama
use_unprivileged_user
"${as_user[@]}" mkdir export
echo token > secret
chmod 666 secret
prefix=()
if ((trigger)); then prefix=(tgfs allow-tracing); fi
umask 000
start_job 1 "${prefix[@]}" sleep 600
wait_until grep -qx sleep "/proc/${rank_pids[0]}/comm"
umask 077
start_session --export "data=$PWD/export:rw"
run_tgfs cp secret data/
expect_status 0
expect_equal 'mode of the copy' 600 "$(stat -c %a export/secret)"
