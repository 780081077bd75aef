#!/bin/bash
# A diskless head node runs the front end and a node server as services, with a fixed key and address. It reboots, and
# the standby takes over. Back, its front end has neither directory nor record. All other daemons are healthy and
# reachable, so a result there, which `--connect ssh://head,spare` prefers, must have all three nodes or be partial.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 n2 spare
python3 -c 'import os; print(os.urandom(32).hex())' > provisioned_key
options="--key-file $LOCAL/key --detach"
run_service() { on_host "$1" "install -m 600 provisioned_key $LOCAL/key && tgfsd ${*:2} $options"; }
start_head_services() {
  run_service head --role front_end --restart --listen head:7000
  run_service head --role node --join head:7000
}
start_head_services
((!trigger)) || run_service spare --role front_end --restart --standby-of head:7000
for host in n1 n2; do run_service "$host" --role node --join head:7000; done
on_host head 'tgfs status --wait 10s > /dev/null'
sleep 1
power_off_host head
rm -r disk.head
sleep 5
boot_host head
start_head_services
sleep 15
run_on_host spare tgfs read --connect ssh://head,spare nodes/@all:filter=count/system/version
has_output '^partial' || expect_output '^complete: 3 of 3'
