#!/bin/bash
# The user debugs a hung Slurm job with `tgfs up --slurm-job`, and submits a healthy job with the manual's `tgfs watch` line.
# That job sees the same session directory, as on a shared node. Its watch does not report the other job's hang, so the
# healthy job is not cancelled. With trigger=0 there is no session.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
# A temporary session needs an address other than loopback.
ip -batch - <<< $'tuntap add tun0 mode tun\naddress add 10.0.0.1/24 dev tun0\nlink set tun0 up'
start_slurm
compile_slurm_task
compile_c solver << 'END'
#include <time.h>
#include <unistd.h>
int main(void) {
  const time_t end_time = time(0) + 5;
  for (volatile double value = 0.3; time(0) < end_time; usleep(5000))
    for (int index = 0; index < 1000000; index++) value = 3.9 * value * (1 - value);
}
END
hung_job_id=$(submit_job --nodelist n1 --wrap 'srun ./task')
wait_until has_files 1 'ready.*'
((!trigger)) || start_session --slurm-job "$hung_job_id" --network 127.0.0.0/8
cat > job.sh << 'END'
#!/bin/bash
(tgfs watch --after 1s; [ $? = 4 ] && scancel "$SLURM_JOB_ID") &
srun ./solver
END
job_id=$(submit_job --nodelist n1 --output job.log job.sh)
get_job_state() { squeue --noheader --states all --jobs "$job_id" --format %T; }
wait_until eval '[[ $(get_job_state) =~ COMPLETED|CANCELLED ]]'
run_command cat job.log
reject_output 'failed for the temporary session|saved the report'
expect_equal 'state of the healthy job' COMPLETED "$(get_job_state)"
