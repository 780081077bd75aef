#!/bin/bash
# After a failed open of `pagemap`, a loop with global counters is not `hung`.
# user: root
# packages: procps
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
compile_c search -g -Os << 'END'
long visit_counts[4];
__attribute__((noipa)) void visit_cells(void) { visit_counts[0]++; visit_counts[1] += 3; visit_counts[2] += 5; }
int main(void) { for (long limit = 1L << 40; visit_counts[0] != limit;) visit_cells(); }
END
start_job 1 ./search
wait_until pgrep -x search
page_map=/proc/${rank_pids[0]}/task/${rank_pids[0]}/pagemap
install -m 0 /dev/null unreadable
((!trigger)) || mount --bind unreadable "$page_map"
start_session
run_tgfs diagnose job > /dev/null
((!trigger)) || umount "$page_map"
for _ in {1..3}; do
  run_tgfs diagnose job
  expect_output '^(progressing|undetermined)'
done
