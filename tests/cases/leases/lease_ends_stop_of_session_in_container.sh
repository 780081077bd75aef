#!/bin/bash
# A rank runs in a container that has its own PID namespace and the host's /tmp, as with `apptainer --pid`. A session on
# the host holds a lease, and a session in the container then stops the rank. The end of the lease must not resume it.
# With trigger=0 both sessions run on the host.
# user: root
# expected_failure: strict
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
check_known_issue expect_status 0
run_tgfs write jobs/job/@all/ctl 'stop_for 1m snapshot'
check_known_issue expect_status 0
run_command "${container[@]}" tgfs write --session second jobs/job/@all/ctl stop
check_known_issue expect_status 0
run_tgfs write jobs/job/@all/ctl 'release snapshot'
sleep 0.5
check_known_issue expect_equal 'state of the stopped rank' T "$(get_states "$rank_pid")"
