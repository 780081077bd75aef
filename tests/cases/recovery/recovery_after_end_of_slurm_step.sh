#!/bin/bash
# After the front end and srun were terminated, a plain `tgfs up` keeps the host list, so `tgfs down` resumes the job.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_slurm
compile_slurm_task
job_id=$(submit_job --nodes 3 --ntasks 3 --wrap 'srun ./task')
wait_until has_files 3 'ready.*'
start_session --slurm-job "$job_id" --network 127.0.0.0/8
run_tgfs write "jobs/$job_id.0/@all/ctl" stop
expect_status 0
kill -TERM "$(get_daemon_pid front_end)" $(pgrep -f '^srun --job-name=tgfs')
sleep 3
run_tgfs status
((!trigger)) || run_tgfs up  # A refusal, or a new session after the resumption of the old one's ranks, is acceptable.
run_tgfs down
expect_equal 'states of the ranks after down' SSS "$(get_settled_states $(pgrep -x task))"
