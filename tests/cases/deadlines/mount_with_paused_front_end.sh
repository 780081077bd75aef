#!/bin/bash
# The front end is paused. A read on the mount with timeout=1s is still blocked after 20 s. It must return a result or
# an error by its deadline.
# user: root
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_mounted_session --simulate 2
front_end_pid=$(get_daemon_pid front_end)
if ((trigger)); then kill -STOP "$front_end_pid"; fi
(cat mnt/jobs/sim/@all:timeout=1s:filter=count/status || true; touch has_returned) &
has_returned=yes
poll_until 20 test -e has_returned || has_returned=no
kill -CONT "$front_end_pid"
expect_equal 'the call with timeout=1s returned within 20 s' yes $has_returned
