#!/bin/bash
# Rank 1's connection drops packets, as in an outage of the network. Rank 0 has sent a small message and entered a barrier.
# TCP retransmits the message that rank 1 awaits, so the job is `stalled`. With trigger=0 nothing is sent, and it is `hung`.
# user: root
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
CC=mpicc.openmpi compile_c program -g -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <linux/filter.h>
#include <mpi.h>
#include <netinet/in.h>
#include <unistd.h>
void drop_packets(void) {
  struct sock_filter instruction = BPF_STMT(BPF_RET | BPF_K, 0);
  const struct sock_fprog filter = {1, &instruction};
  for (int descriptor = 3; descriptor < 256; descriptor++) {
    struct sockaddr_in address;
    socklen_t size = sizeof address;
    if (getpeername(descriptor, (void*)&address, &size) == 0 && address.sin_family == AF_INET)
      setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
  }
}
int main(void) {
  int rank, message = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1 && TRIGGER) drop_packets();
  close(open("dropping", rank ? O_WRONLY : O_RDONLY));
  if (rank == 1) MPI_Recv(&message, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (TRIGGER) MPI_Send(&message, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
  close(creat("ready", 0644));
  MPI_Barrier(MPI_COMM_WORLD);
}
END
mkfifo dropping
start_session
mpirun.openmpi --allow-run-as-root --mca pml ob1 --mca btl tcp,self --mca btl_tcp_if_include 127.0.0.0/8 -n 2 ./program &
wait_until test -e ready
run_tgfs diagnose
if ((trigger)); then expect_output '^stalled'; else expect_output '^hung'; fi
