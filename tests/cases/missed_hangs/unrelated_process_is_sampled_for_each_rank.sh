#!/bin/bash
# A later, detached process has the working directory of four ranks. Only one of them observes it.
. "$CASE_COMMON"
compile_c task <<< 'int main(void) { pause(); }'
start_session
start_job 4 ./task
wait_until_idle
setsid --fork ./task < /dev/null > /dev/null 2>&1
wait_until_idle
tgfs read jobs/job/@all:filter=concat/evidence > evidence
expect_equal 'unconnected threads' 1 "$(grep -c 'unconnected: true' evidence)"
