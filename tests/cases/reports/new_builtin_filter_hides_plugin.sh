#!/bin/bash
# Release 0.4.0 has no built-in filters `threads` and `profile`, and runs plug-ins of those names. They must still run,
# or be refused with a message that names the plug-in: CHANGELOG.md asks to rename only a plug-in `digest`.
. "$CASE_COMMON"
trigger=1
if ((trigger)); then filter_name=threads; else filter_name=thread_count; fi
compile_plugin "$filter_name" ';' ';'
start_job 2 sleep 600
wait_until_idle
run_tgfs up --plugin-directory plugins
((exit_status == 0)) || { expect_output "$filter_name"; exit 0; }
run_tgfs read "jobs/job/@all:filter=$filter_name/status"
((exit_status == 0)) || { expect_output 'plug-in'; exit 0; }
expect_equal 'output of the plug-in' 1 "$(tail -n +2 <<< "$output" | xargs)"
