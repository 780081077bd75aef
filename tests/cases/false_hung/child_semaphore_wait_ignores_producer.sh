#!/bin/bash
# The rank's script starts a producer, which copies input slowly and then posts a named semaphore. The rank runs a child that waits
# for that semaphore. The job ends by itself, so it is not `hung`. With trigger=0 the rank itself waits.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
compile_c producer << 'END'
#include <fcntl.h>
#include <semaphore.h>
static char block[65536];
int main(void) {
  sem_t* semaphore = sem_open("/input", O_CREAT, 0600, 0);
  int descriptor = creat("input", 0644);
  for (int index = 0; index < 300; index++) { write(descriptor, block, sizeof block); usleep(100000); }
  sem_post(semaphore);
}
END
CC=mpicc compile_c solver -g -DTRIGGER="$trigger" << 'END'
#include <fcntl.h>
#include <semaphore.h>
int main(void) {
  MPI_Init(0, 0);
  if (TRIGGER && fork()) return wait(0) < 0;
  sem_t* semaphore = sem_open("/input", O_CREAT, 0600, 0);
  close(creat("ready", 0644));
  sem_wait(semaphore);
}
END
start_session
mpirun -n 1 bash -c './producer & ./solver; wait' > /dev/null &
wait_until test -e ready
run_tgfs diagnose
expect_output '^(progressing|stalled)'
