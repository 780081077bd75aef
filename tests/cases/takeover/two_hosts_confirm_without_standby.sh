#!/bin/bash
# With only two hosts the standby takes over by itself, so the primary confirms no named group without it, until the
# operator gives it up. Reads and `ctl` continue meanwhile.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

simulation=(tgfsd --role simulation --simulate 4 --ranks-per-node 2 --join 10.0.0.1:7000 --key-file key --detach)
start_primary
./on_primary "${simulation[@]}"
start_standby

((!trigger)) || disconnect_host standby
run_command ./on_primary tgfs mkdir groups/hang
((!trigger)) || expect_output 'tgfs remove standby'
run_command ./on_primary tgfs write jobs/sim/@all/ctl stop
expect_output '^complete'
if ((trigger)); then
  wait_until has_counter standby takeovers 1
  ./on_standby tgfs mkdir groups/other
  ./on_primary tgfs remove standby
  ./on_primary tgfs mkdir groups/hang
fi
run_command ./on_primary tgfs ls groups
expect_output '^hang'
