#!/bin/bash
# After Slurm has taken a failed node out of a `--no-kill` job, `tgfs down` still resumes the ranks of a killed node
# server on another, reachable node.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_slurm_task
job_id=$(submit_job --nodes 3 --ntasks 3 --no-kill --wrap 'srun --nodes 2 --ntasks 2 --nodelist n1,n2 ./task')
wait_until has_files 2 'ready.*'
start_session --slurm-job "$job_id" --network 127.0.0.0/8
run_tgfs write "jobs/$job_id.0/@all/ctl" stop
expect_status 0
if ((trigger)); then
  scontrol update nodename=n3 state=down reason=test
  wait_until is_daemon_absent n3
fi
pgrep -f '^[^ ]*tgfsd .*--name=n2' | xargs kill -KILL
wait_until is_daemon_absent n2
run_tgfs down
run_tgfs remove n3
run_tgfs down
mapfile -t rank_pids < <(pgrep -x task)
poll_until 5 has_states SS "${rank_pids[@]}" || fail_case "states of the ranks after down: $(get_states "${rank_pids[@]}")"
