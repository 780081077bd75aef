#!/bin/bash
# A rank whose kernel runs for long is the suspect, and the job is not hung. Like nvcc by default, the program links
# CUDA's runtime statically. That runtime is a mock.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
CC=mpicc.openmpi compile_c program -g << 'END'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
void libcudart_static_4d8b(void) { pause(); }
void cudaDeviceSynchronize(void) { libcudart_static_4d8b(); }
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("started"); fflush(stdout);
  if (rank > 0) cudaDeviceSynchronize();
  MPI_Barrier(MPI_COMM_WORLD);
}
END
mpirun.openmpi -n 3 ./program > log &
wait_until has_lines 3 log
start_session
run_tgfs diagnose --samples 5
expect_output '^stalled'
expect_output '^Suspect 1  \[2 ranks: 1-2\]'
expect_output 'Ranks 1-2 wait in cudaDeviceSynchronize from main at program.c:11, while 1 rank waits in MPI_Barrier'
expect_output '^  \[2 ranks: 1-2\]  share this host$'
