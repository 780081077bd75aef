#!/bin/bash
# `tgfs down` resumes the ranks of a Slurm session whose front end is dead, also if the session's file system is full.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_slurm
compile_slurm_task
mkdir disk
mount -t tmpfs -o size=1m tmpfs disk
export TGFS_SESSION=$PWD/disk/session
job_id=$(submit_job --nodes 3 --ntasks 3 --wrap 'srun ./task')
wait_until has_files 3 'ready.*'
start_session --slurm-job "$job_id" --network 127.0.0.0/8
run_tgfs write "jobs/$job_id.0/@all/ctl" stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)"
((!trigger)) || cat /dev/zero > disk/filler || true
run_tgfs down
mapfile -t rank_pids < <(pgrep -x task)
poll_until 5 has_states SSS "${rank_pids[@]}" || fail_case "states of the ranks after down: $(get_states "${rank_pids[@]}")"
