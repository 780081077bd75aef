#!/bin/bash
# A node is down, and a script pipes a selection without a final newline into `tgfs write groups/NAME/select`. If the
# membership is partial, `tgfs write` exits with status 3. It exits with 0 and
# prints nothing, and `members` has no label either. With trigger=0 the line has its newline.
trigger=1
. "$CASE_COMMON"
start_session --simulate 4 --ranks-per-node 2
kill_daemon sim3
run_tgfs mkdir groups/hang
line_end='\n'
if ((trigger)); then line_end=''; fi
run_command bash -c "printf 'jobs/sim/@all$line_end' | tgfs write groups/hang/select"
selection_status=$exit_status
run_tgfs read groups/hang/members
[[ $selection_status == [13] ]] ||
  fail_case "expected exit status 3 for a selection of 8 ranks with the members $output, got $selection_status"
