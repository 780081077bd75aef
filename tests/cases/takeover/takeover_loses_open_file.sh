#!/bin/bash
# A file that the primary has opened while its standby was cut off survives the takeover. Only two hosts exist, so no
# witness has its record either.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

simulation=(tgfsd --role simulation --simulate 4 --ranks-per-node 2 --join 10.0.0.1:7000 --key-file key --detach)
mkdir mnt
start_primary --mount mnt
./on_standby "${simulation[@]}" --daemons 'sim[2-3]'
./on_primary "${simulation[@]}" --daemons 'sim[0-1]'
start_standby

((!trigger)) || disconnect_host standby
exec 3< mnt/jobs/sim/@0-3:filter=count:timeout=3s/status
if ((trigger)); then
  wait_until has_counter standby takeovers 1
  connect_host standby
  wait_until has_counter primary takeovers 1
  wait_until has_counter primary nodes_up 4
fi
run_command cat <&3
expect_output '^(complete|partial): 4 of 4 members ok'
