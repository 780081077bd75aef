#!/bin/bash
# 32 ranks compute on one core, so `stop_for 1ms` can expire before a rank has stopped. No signal is pending then, so the
# write does not wait for 2 s and blame an uninterruptible sleep. With trigger=0 the lease is 1 h.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'int main(void) { for (;;) {} }'
core=$(awk -F '[\t,-]' '/Cpus_allowed_list/ {print $2}' /proc/self/status)
start_job 32 taskset -c "$core" ./program
start_session
((trigger)) && duration=1ms || duration=1h
run_tgfs write jobs/job/@all:timeout=30s/ctl "stop_for $duration"
expect_status '[03]'
reject_output 'after 2 s'
