#!/bin/bash
# One session has a lease on a rank, and a second session stops it with `stop`. All processes of the first session's node server
# are killed, as by the OOM killer or the end of its cgroup. The rank stays stopped. With trigger=0 only tgfsd is killed.
. "$CASE_COMMON"
trigger=1
compile_c spin <<< 'int main(void) { for (;;); }'
start_job 1 ./spin
start_session
start_session --session /tmp/second
run_tgfs write jobs/job/@all/ctl 'stop_for 60s'
expect_status 0
run_tgfs write --session /tmp/second jobs/job/@all/ctl stop
expect_status 0
pids=("$(get_daemon_pid login)")
if ((trigger)); then pids=("$(grep -lx tgfs-leases /proc/[0-9]*/comm | cut -d/ -f3)" "${pids[@]}"); fi
kill -KILL "${pids[@]}"
sleep 1
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
