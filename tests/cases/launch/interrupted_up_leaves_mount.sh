#!/bin/bash
# An interrupted `tgfs up --mount` leaves no mount.
# user: root
# packages: fuse3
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
