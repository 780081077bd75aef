#!/bin/bash
# A selection that misses a node is partial, so `tgfs write` ends with status 3. The group has the other members.
. "$CASE_COMMON"
trigger=1
start_session --simulate 2
if ((trigger)); then kill_daemon sim1; fi
run_tgfs mkdir groups/hosts
run_tgfs write groups/hosts/select nodes/@all
expect_status $((trigger ? 3 : 0))
run_tgfs read groups/hosts/members
expect_output '^sim'
