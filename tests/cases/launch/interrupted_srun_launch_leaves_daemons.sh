#!/bin/bash
# An interrupted `tgfs up --slurm-job` leaves no daemon, also with proctrack/linuxproc.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_slurm_task
job_id=$(submit_job --nodes 3 --ntasks 3 --wrap 'srun ./task')
wait_until has_files 3 'ready.*'
count_daemons() { pgrep --count --exact tgfsd || true; }
for attempt in {1..10}; do
  "${as_user[@]}" tgfs up --slurm-job "$job_id" --network 127.0.0.0/8 --timeout 60s &
  up_pid=$!
  for _ in {1..1000}; do pgrep --full -- --role=node > /dev/null && break; done
  if ((trigger)); then kill -TERM "$up_pid" || true; fi
  if wait "$up_pid"; then run_tgfs down; fi
  poll_until 10 eval '(($(count_daemons) == 0))' || true
  expect_equal "daemons 10 s after attempt $attempt" 0 "$(count_daemons)"
done
