#!/bin/bash
# `tgfs watch` reports a hang that follows the crash of a node's only rank.
# user: root
# packages: slurm-client slurmctld slurmd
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
