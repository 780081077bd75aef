#!/bin/bash
# The host of --front-end-host is lost, and the standby has taken over. Later the host of `tgfs up` reboots and keeps
# its session directory. `tgfs up` must continue the session, which is alive, with its named group.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 n2 n3
on_host head tgfs up --hosts n1,n2,n3 --front-end-host n1 --standby n2
on_host head tgfs mkdir groups/suspects
((!trigger)) || power_off_host n1
sleep 4
wait_until on_host head 'tgfs ls groups | grep -q suspects'
power_off_host head
boot_host head
run_on_host head 'tgfs up --hosts n1,n2,n3 --front-end-host n1 --standby n2; tgfs ls groups'
expect_output '^suspects'
