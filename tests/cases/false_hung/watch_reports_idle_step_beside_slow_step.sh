#!/bin/bash
# A batch script with the manual's `tgfs watch` line runs an idle server as a step of two tasks, and
# a step that computes after each line of its input, which arrives every 8 s,
# within --after.
# The job progresses, so it is not cancelled. trigger=0 omits the server.
# user: root
# packages: procps slurm-client slurmctld slurmd
. "$CASE_COMMON"
trigger=1
start_slurm
compile_c solver << 'END'
#include <time.h>
#include <unistd.h>
int main(void) {
  const time_t end_time = time(0) + 1;
  for (volatile double value = 0.3; time(0) < end_time; usleep(5000))
    for (int index = 0; index < 1000000; index++) value = 3.9 * value * (1 - value);
}
END
cat > job.sh << END
#!/bin/bash
(tgfs watch --after 9s --network 127.0.0.0/8; [ \$? = 4 ] && scancel "\$SLURM_JOB_ID") &
((!$trigger)) || srun --overlap --ntasks 2 python3 -c 'import socket; socket.create_server(("127.0.0.1", 0)).accept()' &
for _ in 1 2 3; do echo; sleep 8; done | srun --overlap --ntasks 1 python3 -c 'import sys; [sum(range(10**7)) for _ in sys.stdin]'
END
job_id=$(submit_job --nodelist n1 --ntasks 2 --output job.log job.sh)
get_job_state() { squeue --noheader --states all --jobs "$job_id" --format %T; }
poll_until 70 eval '[[ $(get_job_state) =~ COMPLETED|CANCELLED ]]'
run_command cat job.log
expect_equal 'state of the healthy job' COMPLETED "$(get_job_state)"
