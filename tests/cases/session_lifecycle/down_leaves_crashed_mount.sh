#!/bin/bash
# The process of `tgfs mount DIR` crashes. `tgfs down` unmounts, so DIR must then be an ordinary directory, or `down`
# must name it with a status other than 0.
# user: root
# packages: fuse3 procps
. "$CASE_COMMON"
trigger=1
mkdir mnt
start_session
tgfs mount mnt
((!trigger)) || kill -KILL "$(pgrep -f '^[^ ]*tgfsd --role=mount')"
sleep 1
run_tgfs down
((exit_status == 0)) || { expect_output mnt; exit 0; }
run_command ls mnt
expect_status 0
