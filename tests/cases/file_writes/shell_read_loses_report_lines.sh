#!/bin/bash
# A shell's `while read` loop gets every line of a report.
# user: root
. "$CASE_COMMON"
trigger=1
start_mounted_session --simulate 2
exec 3<> mnt/jobs/sim/@all/ctl
kill_daemon sim1
echo resume >&3 || true
copy_lines() { while IFS= read -r line; do echo "$line"; done; }
if ((trigger)); then output=$(copy_lines <&3); else output=$(cat <&3 | copy_lines); fi
expect_output '^failed: 32-63$|^unknown: 32-63$'
