#!/bin/bash
# The supervisor has replaced a crashed front end at some earlier time. While the node is cut off, the user runs a plain
# `tgfs up`. A session is running, so it must stay, as it does without the earlier crash: its named group survives.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1
on_host head 'tgfs up --hosts n1 && tgfs mkdir groups/suspects'
((!trigger)) || on_host head 'kill -KILL $(pgrep -nf "^[^ ]*tgfsd --role=front_end")'
wait_until on_host head 'tgfs ls groups | grep -q suspects'
ip link set vn1 down
wait_until on_host head 'tgfs status | grep -q "nodes_up: 0"'
run_on_host head tgfs up
ip link set vn1 up
sleep 5
run_on_host head 'tgfs ls groups || { tgfs up; tgfs ls groups; }'
expect_output '^suspects'
