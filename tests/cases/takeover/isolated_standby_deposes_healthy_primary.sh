#!/bin/bash
# A cut of the standby's host costs the clients of a healthy primary nothing: the daemons must confirm the primary's
# loss. That host also runs one of eight node servers. After 5 s, this one witness suffices for a takeover. When the
# network returns, the primary, which has served the seven others all the time, steps down. Its clients lose the named
# group and the open file that it has confirmed meanwhile.
# user: root
# packages: fuse3 procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

simulation=(tgfsd --role simulation --simulate 8 --ranks-per-node 1 --join 10.0.0.1:7000 --key-file key --detach)
mkdir mnt
start_primary --mount mnt
"${simulation[@]}" --daemons 'sim[0-6]'
on_last_host=()
((!trigger)) || on_last_host=(./on_standby)
"${on_last_host[@]}" "${simulation[@]}" --daemons sim7
wait_until has_counter primary nodes_up 8
start_standby

disconnect_host standby
sleep 2
mkdir mnt/groups/hang
echo jobs/sim/@0-3 > mnt/groups/hang/select
exec 3< mnt/jobs/sim/@0-3:filter=count/status
sleep 10
connect_host standby
wait_until has_counter standby standbys 1
wait_until has_counter primary nodes_up 8
grep -h 'takes over\|taken over' standby/logs/* primary/logs/* || true
cat <&3 || echo 'the open file is lost'
run_command cat mnt/groups/hang/@all:filter=count/status
expect_output '^(complete|partial): 4 of 4 members ok'
