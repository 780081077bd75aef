#!/bin/bash
# A shell's `read` takes a block and seeks back to the end of the line. A report ignores offsets, so a `while read` loop
# gets only its first line and then the end of the file: the failed members are never named.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
start_mounted_session --simulate 2
exec 3<> mnt/jobs/sim/@all/ctl
kill_daemon sim1
echo resume >&3 || true
copy_lines() { while IFS= read -r line; do echo "$line"; done; }
if ((trigger)); then output=$(copy_lines <&3); else output=$(cat <&3 | copy_lines); fi
expect_output '^failed: 32-63$|^unknown: 32-63$'
