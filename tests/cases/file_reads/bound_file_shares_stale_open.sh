#!/bin/bash
# One file of the mount is bound to another path, as for a container. One process keeps it open across a restart of the node
# server. Another process's new open of the path reads the file. With trigger=0 nobody keeps it open.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'threads = 8' > export/app.conf
start_mounted_session --simulate 1 --export "data=$PWD/export"
touch app.conf
mount --bind mnt/nodes/sim0/files/data/app.conf app.conf
if ((trigger)); then exec 3< app.conf; fi
kill_daemon sim0
tgfs sim start sim0 3<&-
wait_until grep -qs threads mnt/nodes/sim0/files/data/app.conf
run_command sh -c 'exec cat app.conf 3<&-'
expect_output '^threads = 8$'
