#!/bin/bash
# `tgfs up --mount` is interrupted while its front end starts. The cleanup looks for a dead mount first, and only then
# kills the front end, which has mounted meanwhile. It also deletes the saved mount point, so `tgfs down` does not
# remove the dead mount either, and every access to the directory fails with ENOTCONN.
# user: root
# packages: fuse3
# expected_failure: race
. "$CASE_COMMON"
trigger=1
mkdir mnt
for ((attempt = 1; attempt <= 100; attempt++)); do
  env --default-signal=INT tgfs up --mount mnt &
  up_pid=$!
  for ((poll_count = 0; poll_count < 1000000; poll_count++)); do [[ ! -e $TGFS_SESSION/launch_plan ]] || break; done
  ((!trigger)) || kill -INT "$up_pid" || true
  wait "$up_pid" || true
  run_tgfs down
  ! grep " $PWD/mnt " /proc/mounts || fail_case "attempt $attempt left a mount: $(ls mnt 2>&1 || true)"
done
