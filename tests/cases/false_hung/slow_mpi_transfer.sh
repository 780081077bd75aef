#!/bin/bash
# An MPI transfer of 3,000 bytes/s over TCP is not `hung`.
# user: root
# conda: mpich=5
# timeout: 180
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
ip link set lo mtu 576 gso_max_segs 1  # Small segments make the paced transfer continuous.
compile_c program -g -O2 -DBYTES_PER_SECOND=$((trigger ? 3000 : 300000)) -I"$CASE_CONDA_PREFIX/include" \
  -L"$CASE_CONDA_PREFIX/lib" -lmpi -Wl,-rpath,"$CASE_CONDA_PREFIX/lib" << 'END'
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
static char buffer[32 << 20];
int main(void) {
  int rank, rate = BYTES_PER_SECOND;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  memset(buffer, rank + 1, sizeof buffer);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int descriptor = 3; descriptor < 100; descriptor++) setsockopt(descriptor, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
  puts("ready"); fflush(stdout);
  if (rank == 0) MPI_Send(buffer, sizeof buffer, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
  if (rank == 1) MPI_Recv(buffer, sizeof buffer, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Finalize();
}
END
start_process MPIR_CVAR_NOLOCAL=1 MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp FI_TCP_IFACE=lo \
  "$CASE_CONDA_PREFIX/bin/mpiexec.hydra" -iface lo -n 2 ./program > ready
wait_until has_lines 2 ready
start_session
sleep 2
count_received_bytes() { ss -HOtinp | grep '"program"' | grep -Po 'bytes_received:\K\d+' | awk '{sum += $1} END {print sum}'; }
initial_byte_count=$(count_received_bytes)
run_tgfs diagnose
byte_count=$(($(count_received_bytes) - initial_byte_count))
((byte_count > 4000)) || fail_case "setup: only $byte_count bytes arrived during the diagnosis"
has_output '^progressing' || fail_case "$byte_count bytes arrived during the diagnosis, but got: $output"
