#!/bin/bash
# Slurm does not authenticate with MUNGE, but the login host runs a munged with its own key, as Debian's package does
# after its installation as a dependency of Slurm. `tgfs up --slurm-job` works as on any cluster without MUNGE.
# user: root
# packages: munge procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
mount -t tmpfs -o mode=755 tmpfs /run
start_slurm
# The nodes have their own mount namespaces, and keep the empty /run.
mount -t tmpfs -o mode=755 tmpfs /run
mkdir -m 755 /run/munge
(umask 077; head -c 128 /dev/urandom > /run/munge/key)
((!trigger)) || munged --force --key-file=/run/munge/key --log-file=/run/munge/log --seed-file=/run/munge/seed
compile_slurm_task
job_id=$(submit_job --nodes 1 --ntasks 1 --wrap 'srun ./task')
wait_until has_files 1 'ready.*'
run_tgfs up --slurm-job "$job_id" --network 127.0.0.0/8
expect_status 0
