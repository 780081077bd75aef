#!/bin/bash
# A `where` with a second comparison fails the open, so its `kill` reaches no rank. With trigger=0 the expression has
# no spaces.
trigger=1
. "$CASE_COMMON"
start_session --simulate 4
where='rank>5&&rank<10'
if ((trigger)); then where='rank>5 && rank<10'; fi
run_tgfs write "jobs/sim/@all:where=$where/ctl" kill
run_tgfs read jobs/sim/@0-5,10-127:filter=count/status
expect_output '^complete: 124 of 124 members ok'
for where in 'rss_kb>2 GB' 'rank!=5 && rank!=6' 'rank!=5,rank!=6' 'rank!==5' 'stack!~absent and rank>5' \
  'stack~main||stack~absent'; do
  run_tgfs read "jobs/sim/@all:where=$where:filter=count/status"
  expect_output 'needs a number|takes one comparison'
done
run_tgfs read 'jobs/sim/@0-5:where=stack~vector<int>|operator==|main:filter=count/status'
expect_output '^complete: 6 of 6'
