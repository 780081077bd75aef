#!/bin/bash
# In a container whose /tmp has mode 0777, like an emptyDir volume of Kubernetes, `tgfs stacks` works without a session
# if TMPDIR names a private directory.
# user: root
. "$CASE_COMMON"
trigger=1
mount -t tmpfs -o mode=755 tmpfs /home
export TMPDIR=/home HOME=/home TGFS_SESSION=/home/session
((!trigger)) || chmod 777 /tmp
start_job 1 sleep 600
wait_until_idle
read_stacks
expect_status 0
