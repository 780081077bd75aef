#!/bin/bash
# A diskless head node, virtual machine or pod runs the front end and a node server as services, with a fixed key and
# address. It is lost and back within 3 s, without directory or record. No other daemon is paused or cut off, but they
# wait 8 s before they join again. Until then each result must have all three nodes or be partial.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 n2
python3 -c 'import os; print(os.urandom(32).hex())' > provisioned_key
install_key="install -m 600 provisioned_key $LOCAL/key"
options="--key-file $LOCAL/key --detach"
start_node="tgfsd --role node --join head:7000 $options"
start_head="$install_key && tgfsd --role front_end --restart --listen head:7000 $options && $start_node"
on_host head "$start_head"
for host in n1 n2; do on_host "$host" "$install_key && $start_node"; done
on_host head 'tgfs status --wait 10s > /dev/null'
sleep 1
power_off_host head
((!trigger)) || rm -r disk.head
boot_host head
run_on_host head "$start_head && for index in {1..100}; do
  tgfs read nodes/@all:filter=count/system/version 2>&1 | head -1; sleep 0.05; done | uniq -c"
reject_output 'complete: [12] of'
expect_output 'complete: 3 of 3|partial'
