#!/bin/bash
# A rank spins in MPI_Recv while another process fills its buffer at 8 KiB/s, as a network adapter does with RDMA. The job
# is not `hung`. With trigger=0 the rate is 80 MiB/s.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline -DPART_BYTES=$((trigger ? 800 : 8 << 20)) << 'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>
enum { kSize = 256 << 20 };
char part[PART_BYTES];
void MPI_Recv(volatile char* buffer) { while (buffer[kSize - 1] != -1) {} }
int main(int argument_count, char** arguments) {
  if (argument_count == 1) {
    char* buffer = memset(malloc(kSize), 1, kSize);
    prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
    dprintf(1, "%d %lu\n", getpid(), (unsigned long)buffer);
    MPI_Recv(buffer);
  }
  for (long offset = 0;; offset += sizeof part, usleep(100000)) {
    memset(part, 2 + offset / kSize % 100, sizeof part);
    struct iovec local = {part, sizeof part}, remote = {(char*)atol(arguments[2]) + offset % kSize, sizeof part};
    process_vm_writev(atoi(arguments[1]), &local, 1, &remote, 1, 0);
  }
}
END
start_job 1 ./program > target
wait_until has_lines 1 target
xargs ./program < target &
start_session
run_tgfs diagnose
expect_output '^stalled'
