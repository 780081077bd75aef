#!/bin/bash
# A batch script with the manual's `tgfs watch` line runs a step of two tasks that only await their end, and a step that
# waits for its input for longer than --after. The job is only stalled, so it is not cancelled. trigger=0 omits the first step.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_slurm_task
mkfifo input
cat > job.sh << END
#!/bin/bash
(tgfs watch --after 2s --network 127.0.0.0/8; [ \$? = 4 ] && scancel "\$SLURM_JOB_ID") &
((!$trigger)) || srun --overlap --ntasks 2 ./task &
srun --overlap --ntasks 1 cat input
END
job_id=$(submit_job --nodelist n1 --ntasks 2 --output job.log job.sh)
poll_until 60 grep -Eqs 'the watch goes on|CANCELLED' job.log
# A cancellation would follow within two further windows.
! poll_until 6 grep -q CANCELLED job.log || fail_case "the healthy job was cancelled: $(< job.log)"
run_command cat job.log
expect_output 'is stalled, but'
reject_output 'is hung, but'
