#!/bin/bash
# A batch script runs `tgfs watch` beside a step with one rank on each of three nodes. All ranks compute for 4 s. Then
# rank 2 crashes and the others block for good. The watch and the node have seen rank 2, and it has exited, so the job
# is hung and the status is 4. With trigger=0 each node has two ranks, and rank 2 also crashes.
# user: root
# packages: slurm-client slurmctld slurmd
# expected_failure: race
. "$CASE_COMMON"
trigger=1
start_slurm
compile_c solver -g -O2 -lm << 'END'
#include <math.h>
#include <signal.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
volatile double sum;
int main(void) {
  const time_t end_time = time(0) + 4;
  for (long index = 0; index % 100000 != 0 || time(0) < end_time; ++index) sum += sin(index);
  if (atoi(getenv("SLURM_PROCID")) == 2) raise(SIGKILL);
  pause();
}
END
cat > batch_script << 'END'
#!/bin/bash
(tgfs watch --network 127.0.0.0/8 --after 3s; echo $? > watch_status) &
srun --distribution=block ./solver
END
submit_job --nodes=3 --ntasks-per-node=$((trigger ? 1 : 2)) --output=log batch_script
poll_until 45 has_lines 1 watch_status || fail_case "no report after 45 s: $(grep '^tgfs' log | tail -1)"
expect_equal 'exit status of tgfs watch' 4 "$(< watch_status)"
