#!/bin/bash
# Real ranks are stopped, one by a lease of a named group, while the front end is killed and then paused. Each stays stopped
# until its own holder ends, and `tgfs events` goes on.
. "$CASE_COMMON"
start_job 2 sleep 600
wait_until_idle
start_session
tgfs mkdir groups/first
tgfs write groups/first/select jobs/job/@0
tgfs write groups/first/@all/ctl stop_for 10m
tgfs write jobs/job/@1/ctl stop
tgfs events job > event_lines 2> diagnostics &
wait_until grep -q stopped event_lines

for signal in KILL STOP; do
  front_end_pid=$(get_daemon_pid front_end)
  kill -$signal "$front_end_pid"
  wait_until test ! -e "/proc/$front_end_pid"
  run_tgfs read groups/first/@all/status
  expect_output '^complete: 1 of 1'
  expect_output 'state: stopped'
done

run_tgfs write jobs/job/@0/ctl release
expect_output ENOLCK
run_tgfs write groups/first/@all/ctl release
expect_status 0
wait_until has_states ST "${rank_pids[@]}"
wait_until grep -qx '0: continued' event_lines
expect_equal 'stops that tgfs events has printed' 1 "$(grep -c stopped event_lines)"
expect_equal 'diagnostics of tgfs events' 0 "$(grep -c 'events may be missing' diagnostics)"
run_tgfs down
expect_status 0
wait_until has_states SS "${rank_pids[@]}"
