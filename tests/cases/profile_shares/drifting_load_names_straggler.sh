#!/bin/bash
# Three ranks have the same load, which drifts with a period of 60 s, each with another phase. No rank is slower than
# another over a period, so `tgfs profile` with its default duration names no straggler. With trigger=0 the period is 1
# s.
# packages: libopenmpi-dev openmpi-bin
# exclusive: yes
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c solver -g -O1 -fno-inline -DPERIOD_SECONDS=$((trigger ? 60 : 1)) -lm << 'EOF'
#include <math.h>
#include <mpi.h>
#include <stdio.h>
volatile double value = 1;
void compute(long count) { while (count-- > 0) value = value * 0.999 + 1; }
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"); fflush(stdout);
  for (const double start_time = MPI_Wtime();; MPI_Barrier(MPI_COMM_WORLD))
    compute(2e6 * (1 + 0.5 * sin(2 * M_PI * ((MPI_Wtime() - start_time) / PERIOD_SECONDS + 0.17 + rank / 3.0))));
}
EOF
start_session
mpirun.openmpi -n 3 ./solver > log &
wait_until has_lines 3 log
run_tgfs profile
expect_status 0
reject_output '^The others wait for.*communication'
