#!/bin/bash
# A loop is not `hung` if its only changing page is out of memory whenever it is read, as under swapping.
# With trigger=0 the page stays.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O2 -DEVICTS=$trigger << 'END'
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  int descriptor = open("state", O_CREAT | O_RDWR, 0600);
  ftruncate(descriptor, 4096);
  volatile int* step = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  while (++*step < 100000) {
    if (EVICTS) madvise((void*)step, 4096, MADV_DONTNEED);
    usleep(50000);
  }
}
END
start_job 1 ./program
start_session
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
