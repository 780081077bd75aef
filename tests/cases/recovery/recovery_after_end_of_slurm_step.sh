#!/bin/bash
# A logout or shutdown of the login host sends SIGTERM to the front end and to srun, and Slurm kills the node servers.
# The plain `tgfs up` that the error messages and the manual suggest then deletes the session's host list without a
# warning and starts a local session. `tgfs down` exits with status 0, and the whole job stays stopped for good.
# user: root
# packages: procps slurm-client slurmctld slurmd
# expected_failure: strict
. "$CASE_COMMON"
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
expect_equal 'states of the ranks after down' SSS "$(get_states $(pgrep -x task))"
