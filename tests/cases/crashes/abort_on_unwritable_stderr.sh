#!/bin/bash
# Standard error is closed or on a full device. A command that prints a diagnostic still ends with a documented exit
# status.
. "$CASE_COMMON"
trigger=1
ulimit -c 0
mkdir -p hosts/sim{0,1}
echo line > hosts/sim0/log
start_session --simulate 2 --export 'data=hosts/{node}'
redirections=('2> /dev/null')
if ((trigger)); then redirections=('2> /dev/full' '2>&-'); fi
failures=()
for redirection in "${redirections[@]}"; do
  run_command bash -c "tgfs grep line data/log $redirection; exit"
  [[ $exit_status == [13] ]] || failures+=("$redirection: $exit_status;")
done
expect_equal 'exit statuses other than 1 or 3' '' "${failures[*]}"
