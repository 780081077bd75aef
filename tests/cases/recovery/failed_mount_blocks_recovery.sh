#!/bin/bash
# After a front-end crash, `tgfs up --mount` fails because the user cannot open /dev/fuse, and advises omitting --mount.
# A plain `tgfs up` must then recover the session, which never had a mount.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_session
kill -KILL "$(get_daemon_pid front_end)"
mkdir mnt
if ((trigger)) && [[ ! -w /dev/fuse ]]; then
  run_tgfs up --mount mnt
  expect_status 1
fi
run_tgfs up
expect_status 0
