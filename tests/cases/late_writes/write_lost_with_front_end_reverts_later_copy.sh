#!/bin/bash
# A write that has returned never takes effect after a later write did. Two nodes share a directory, and one is paused
# with a relayed write of the mount in its socket. The front end crashes, so that write fails long before its expiry. The new
# front end does not wait for that, and confirms a newer version through the other node, which the first then overwrites.
# user: root
# packages: fuse3
. "$CASE_COMMON"
trigger=1

mkdir shared
echo 'version 0' > shared/app.conf
start_mounted_session --simulate 8 --fan-out 2 --export "data=$PWD/shared:rw"
node_pid=$(get_daemon_pid sim1)
front_end_pid=$(get_daemon_pid front_end)
exec 3> >(exec dd of=mnt/nodes/@sim1:offset=0:timeout=10s/files/data/app.conf bs=100 conv=notrunc,nocreat)
writer_pid=$!
echo -n 'version 1' >&3
wait_until grep -q 'version 1' shared/app.conf
kill -STOP "$node_pid"
echo ', second part' >&3
exec 3>&-
sleep 0.3
((!trigger)) || kill -KILL "$front_end_pid"
wait "$writer_pid" || true

echo 'version 2 is the latest one' | dd of=mnt/nodes/sim0/files/data/app.conf conv=notrunc
kill -CONT "$node_pid"
sleep 2
expect_equal content 'version 2 is the latest one' "$(< shared/app.conf)"
