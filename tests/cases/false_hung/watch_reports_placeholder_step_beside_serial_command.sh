#!/bin/bash
# A batch script with the manual's `tgfs watch` line runs a step of two tasks that only await their end, and
# a solver that computes without srun.
# The job progresses, so it is not cancelled. trigger=0 omits that step.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_slurm_task
compile_c solver << 'END'
#include <time.h>
#include <unistd.h>
int main(void) {
  const time_t end_time = time(0) + 8;
  for (volatile double value = 0.3; time(0) < end_time; usleep(5000))
    for (int index = 0; index < 1000000; index++) value = 3.9 * value * (1 - value);
}
END
cat > job.sh << END
#!/bin/bash
(tgfs watch --after 2s --network 127.0.0.0/8; [ \$? = 4 ] && scancel "\$SLURM_JOB_ID") &
((!$trigger)) || srun --overlap --ntasks 2 ./task &
./solver
END
job_id=$(submit_job --nodelist n1 --ntasks 2 --output job.log job.sh)
get_job_state() { squeue --noheader --states all --jobs "$job_id" --format %T; }
poll_until 70 eval '[[ $(get_job_state) =~ COMPLETED|CANCELLED ]]'
run_command cat job.log
((!trigger)) || expect_output 'is hung, but another watched job may be working'
expect_equal 'state of the healthy job' COMPLETED "$(get_job_state)"
