#!/bin/bash
# All ranks do equal work in `compute`. Rank 1 then spends several times as long in `write`, called from
# write_checkpoint. For a user without privileges, `tgfs profile` may lack the frames of that time, but must not add it
# to `compute`, nor name `compute` as the cause. With trigger=0 write_checkpoint spends its time in user space.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c solver -g -O1 -fno-inline -DWRITES_FILE=$trigger << 'EOF'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
volatile double value = 1;
char state[8 << 20];
void compute(void) { for (int index = 0; index < 2000000; index++) value = value * 0.999 + 1; }
void write_checkpoint(void) {
  const int descriptor = open("/dev/shm/checkpoint", O_WRONLY | O_CREAT | O_TRUNC, 0600);
  for (int index = 0; index < (WRITES_FILE ? 6 : 0); index++) write(descriptor, state, sizeof state);
  for (int index = 0; index < (WRITES_FILE ? 0 : 6000000); index++) value = value * 0.998 + 1;
  close(descriptor);
}
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("ready"); fflush(stdout);
  for (;;) {
    compute();
    if (rank == 1) write_checkpoint();
    MPI_Barrier(MPI_COMM_WORLD);
  }
}
EOF
mpirun.openmpi -n 3 ./solver > log &
wait_until has_lines 3 log
start_session
run_tgfs profile --duration 8s
expect_status 0
reject_output 'extra time is in compute'
expect_at_most 'maximum share of compute, in percent' 60 "$(sed -En 's/.* ([0-9]+)% \(.\) +compute$/\1/p' <<< "$output")"
