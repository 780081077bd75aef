#!/bin/bash
# A rank runs in a container that has its own PID namespace and the host's /tmp, as with `apptainer --pid`. A session on
# the host holds a lease, and a session in the container then stops the rank. The end of the lease must not resume it.
# With trigger=0 both sessions run on the host.
# user: root
. "$CASE_COMMON"
trigger=1
unshare --pid --fork --mount-proc sh -c 'PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep 600; true' &
wait_until grep -q . "/proc/$!/task/$!/children"
read -r init_pid _ < "/proc/$!/task/$!/children" || true
wait_until grep -q . "/proc/$init_pid/task/$init_pid/children"
read -r rank_pid _ < "/proc/$init_pid/task/$init_pid/children" || true
wait_until grep -qx sleep "/proc/$rank_pid/comm"
container=()
if ((trigger)); then container=(nsenter --target "$init_pid" --pid --mount --wd=/tmp/case); fi
start_session
run_command "${container[@]}" tgfs up --session second
expect_status 0
run_tgfs write jobs/job/@all/ctl 'stop_for 1m snapshot'
expect_status 0
run_command "${container[@]}" tgfs write --session second jobs/job/@all/ctl stop
expect_status 0
run_tgfs write jobs/job/@all/ctl 'release snapshot'
sleep 0.5
expect_equal 'state of the stopped rank' T "$(get_states "$rank_pid")"
((trigger)) || exit 0

# The second session cannot prove that the first has no holder left.
run_command "${container[@]}" tgfs down --session second
expect_output 'jobs/job/0'
expect_equal 'state after `down`' T "$(get_states "$rank_pid")"
run_command "${container[@]}" tgfs down --session second --resume
expect_status 0
wait_until has_states S "$rank_pid"
