#!/bin/bash
# The host list has two names of one host, which is off during the first `tgfs up`. After a power loss of all hosts, the
# same `tgfs up` starts new daemons. A host with two names must count once, so one group write appends once to its file.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 n2
echo "${host_addresses[n2]} n2-ib" >> /etc/hosts
up_command="tgfs up --hosts n1,n2,n2-ib --export data=$LOCAL:rw --timeout 5s"
((!trigger)) || power_off_host n2
run_on_host head "$up_command"
((trigger)) || power_off_host n2
for host in head n1; do power_off_host "$host"; done
for host in head n1 n2; do boot_host "$host"; done
run_on_host head "$up_command"
expect_status '0|3'
mkdir mnt
: > disk.n1/log
: > disk.n2/log
run_on_host head 'tgfs mount mnt && echo line >> mnt/nodes/@all/files/data/log; tgfs read nodes/@all:filter=count/system/version'
expect_equal "line count of the file on n2, with <$output>" 1 "$(wc -l < disk.n2/log)"
