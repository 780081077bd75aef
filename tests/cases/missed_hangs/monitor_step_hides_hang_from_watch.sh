#!/bin/bash
# A batch script with the manual's `tgfs watch` line runs a monitor as a step, as with `srun --overlap nvidia-smi -l 1 &`. In both ranks of the
# main step a worker of a multiprocessing pool has died. `watch` reports that stall. trigger=0 omits the monitor.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
cat > job.sh << END
#!/bin/bash
tgfs watch --after 2s --network 127.0.0.0/8 &
((!$trigger)) || srun --overlap --ntasks 1 vmstat 1 > monitor.log &
srun --overlap --ntasks 2 python3 -c 'import multiprocessing, os; multiprocessing.Pool(2).map(os._exit, [1])'
END
submit_job --nodelist n1 --ntasks 2 --output job.log job.sh
poll_until 60 grep -qs 'the watch goes on' job.log || true
run_command cat job.log
expect_output '^stalled'
expect_output '^Suspect 1  \[2 ranks: 0-1\]'
