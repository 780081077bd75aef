#!/bin/bash
# The process of the mount of `tgfs up --front-end-host` (the default with --kubernetes) crashes. The mount of `tgfs up`
# must be replaced.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

is_disk_volatile=1
start_hosts head n1
start_remote_rank n1 0 1
mkdir mnt
if ((trigger)); then front_end_host=n1; else front_end_host=localhost; fi
on_host head tgfs up --hosts n1 --front-end-host "$front_end_host" --mount mnt
on_host head 'test -e mnt/jobs/job/0/status && kill -KILL $(pgrep -f "^[^ ]*tgfsd --role=mount")'
sleep 5
run_on_host head cat mnt/jobs/job/0/status
expect_status 0
