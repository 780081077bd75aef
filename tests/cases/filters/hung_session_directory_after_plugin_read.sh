#!/bin/bash
# The session directory, and so the daemons' logs, hang after a plug-in read. The daemons end the idle plug-in
# processes without blocking, so a read and a `resume` on the mount work. With trigger=0 the filter is built in.
# user: root
# packages: bindfs
trigger=1
. "$CASE_COMMON"
compile_plugin total '' ''
start_flushing_file_server
export TGFS_SESSION=$PWD/remote/session
start_job 1 sleep 600
start_mounted_session --plugin-directory plugins
daemon_pids="$(get_daemon_pid front_end) $(get_daemon_pid login)"
filter=count
if ((trigger)); then filter=total; fi
echo stop > mnt/jobs/job/@all/ctl
run_command cat "mnt/jobs/job/@all:filter=$filter/cmdline"
expect_output '^complete'
plugin_pid=$(pgrep --parent "$(get_daemon_pid login)" tgfs-filter || echo 0)
kill -STOP "$file_server_pid"
trap resume_file_server EXIT
has_plugin_ended() { ! grep -qs VmRSS "/proc/$plugin_pid/status"; }
wait_until has_plugin_ended
echo resume > mnt/jobs/job/@all:timeout=20s/ctl &
poll_until 20 has_states S "${rank_pids[0]}" ||
  fail_case "the rank is still stopped; the daemons wait in $(for pid in $daemon_pids; do cat "/proc/$pid/wchan"; echo; done)"
run_command cat mnt/jobs/job/@all:timeout=20s/cmdline
expect_output '^complete'
