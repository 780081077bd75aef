#!/bin/bash
# Each rank starts in a shell script, which runs a probe for a checkpoint in `if`, and then the MPI program. The probe
# exits with 1, and the job succeeds. `tgfs watch --crash` names no failure and exits with 0, when the job has ended.
# With trigger=0 the probe finds a checkpoint and exits with 0.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c solver -g -O2 -lm << 'EOF'
#include <math.h>
#include <mpi.h>
int main(void) {
  MPI_Init(0, 0);
  const double start_time = MPI_Wtime();
  for (volatile double value = 1; MPI_Wtime() < start_time + 4;) value = sin(value) + 1;
  MPI_Finalize();
}
EOF
cat > has_checkpoint.py << 'EOF'
import os, sys, time
print("ready", flush=True)
time.sleep(3)  # Stands for the import of a large library.
sys.exit(0 if os.path.exists("checkpoint") else 1)
EOF
cat > run_rank.sh << 'EOF'
#!/bin/bash
if python3 has_checkpoint.py; then option=--resume; fi
./solver $option
EOF
chmod +x run_rank.sh
((trigger)) || touch checkpoint
start_session
mpirun.openmpi -n 2 ./run_rank.sh > log &
launcher_pid=$!
wait_until has_lines 2 log
run_tgfs watch --crash
wait $launcher_pid
expect_status 0
reject_output 'exited with status'
