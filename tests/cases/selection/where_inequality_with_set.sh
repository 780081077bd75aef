#!/bin/bash
# `where=rank!=0-1` and `where=rank!=0,1` are refused, or leave out the ranks 0 and 1. They never select those ranks.
. "$CASE_COMMON"
trigger=1
start_job 3 sleep 600
wait_until_idle
start_session
expressions=('rank>1')
((!trigger)) || expressions=('rank!=0-1' 'rank!=0,1')
for expression in "${expressions[@]}"; do
  run_tgfs write "jobs/job/@all:where=$expression/ctl" stop
  expect_equal 'states of the ranks 0 and 1' SS "$(get_settled_states "${rank_pids[@]:0:2}")"
done
