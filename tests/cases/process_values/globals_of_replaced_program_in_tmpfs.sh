#!/bin/bash
# A program runs from a tmpfs, as after `sbcast` to a diskless node, and its file is then removed or rebuilt.
# `values/` and `summaries/` still read its initialized globals, including the pages that it has not touched.
# With trigger=0 the file stays.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'EOF'
#include <unistd.h>
double coefficients[100000] = {[50000] = 9};
int main(void) { for (;;) pause(); }
EOF
cp program /dev/shm/program
start_session
start_rank 0 1 /dev/shm/program
wait_until_idle
if ((trigger)); then rm /dev/shm/program; fi
run_tgfs read 'jobs/job/0/values/coefficients[50000]'
expect_output '^9$'
run_tgfs read jobs/job/0/summaries/coefficients
expect_output '^max: 9$'
