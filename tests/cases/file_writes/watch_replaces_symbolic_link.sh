#!/bin/bash
# `tgfs watch --output LINK` saves the report in the link's target.
. "$CASE_COMMON"
trigger=1
compile_c solver <<< 'long mutex[8]; int main(void) { for (;;) pthread_mutex_lock(mutex); }'
start_job 2 ./solver
mkdir storage
echo '{"job": "earlier"}' > storage/report.json
ln -s storage/report.json link.json
if ((trigger)); then output_path=link.json; else output_path=storage/report.json; fi
run_tgfs watch --after 1s --output "$output_path"
expect_status '[124]'
! has_output 'saved the report' || grep -q '"verdict": "hung"' storage/report.json ||
  fail_case "link.json is a $(stat -c %F link.json), and storage/report.json has: $(< storage/report.json)"
