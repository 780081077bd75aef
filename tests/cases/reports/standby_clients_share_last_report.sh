#!/bin/bash
# `results/last` is the latest report of the reader's process session. Two login sessions on the standby's host write.
# The first one's write is partial, but it reads the other's `complete`.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}"
start_standby

on_host=./on_primary
((!trigger)) || on_host=./on_standby
run_command $on_host setsid --wait bash -c '
  tgfs write jobs/sim/@6-9/ctl stop > /dev/null
  setsid --wait tgfs write jobs/sim/@0/ctl resume > /dev/null
  tgfs read results/last'
expect_output '^partial'
