#!/bin/bash
# Spaces around the operator of `where` do not change the selection, or else the expression is refused. They are
# ignored in `state != stopped` and `rank > 5`, so `stack !~ FUNCTION` must not select the ranks in FUNCTION.
. "$CASE_COMMON"
trigger=1
start_job 2 sleep 600
wait_until_idle
start_session
expression='stack!~clock_nanosleep'
((!trigger)) || expression='stack !~ clock_nanosleep'
run_tgfs write "jobs/job/@all:where=$expression/ctl" stop
expect_equal 'states of the ranks' SS "$(get_settled_states "${rank_pids[@]}")"
