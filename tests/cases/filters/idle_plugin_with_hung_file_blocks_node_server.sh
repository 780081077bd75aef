#!/bin/bash
# A plug-in keeps a data file open between calls, and that file's server hangs after a successful read. The node server
# ends the idle plug-in process without blocking, so `resume` works. With trigger=0 the plug-in closes the file.
# user: root
# packages: bindfs
trigger=1
. "$CASE_COMMON"
compile_plugin total "int open(const char*, int, ...); static int table;
  if (!table) { table = open(\"$PWD/remote/data\", 0); if (!$trigger) close(table); }" ''
start_file_server
start_session --simulate 1 --plugin-directory plugins
run_tgfs read jobs/sim/@all:filter=total/stack
expect_status 0
plugin_pid=$(pgrep --parent "$(get_daemon_pid sim0)" tgfs-filter)
pause_file_server
trap resume_file_server EXIT
has_plugin_ended() { ! grep -qs VmRSS "/proc/$plugin_pid/status"; }
wait_until has_plugin_ended
run_tgfs write jobs/sim/@all:timeout=20s/ctl resume
expect_status 0
