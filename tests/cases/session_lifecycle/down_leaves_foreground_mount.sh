#!/bin/bash
# A mount of the session runs in the foreground, as below systemd: `tgfsd --role mount`. `tgfs down` unmounts and ends
# "this host's daemons that you started with tgfsd" (launch.md), so the mount point must be an ordinary directory
# afterwards.
# user: root
# packages: fuse3
. "$CASE_COMMON"
trigger=1
mkdir mnt
start_session
if ((trigger)); then tgfsd --role mount --mount mnt & else tgfsd --role mount --mount mnt --detach; fi
wait_until test -e mnt/jobs
run_tgfs down
sleep 5
run_command ls mnt
expect_status 0
