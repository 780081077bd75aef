#!/bin/bash
# A rank keeps its state in a shared mapping of a file, as numpy.memmap does, and has written its pages. `tgfs gdb`
# copies the rank during a stop, so gdb must show that state and a global as of one instant, or not at all.
# packages: gdb
. "$CASE_COMMON"
trigger=1
compile_c program -g -DFLAGS="$( ((trigger)) && echo MAP_SHARED || echo MAP_PRIVATE)" << 'END'
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
volatile long step, *mapped_step;
int main(void) {
  int descriptor = open("state", O_RDWR | O_CREAT, 0644);
  ftruncate(descriptor, 4096);
  mapped_step = mmap(0, 4096, PROT_READ | PROT_WRITE, FLAGS, descriptor, 0);
  *mapped_step = 0;
  creat("ready", 0644);
  for (;; usleep(1000)) *mapped_step = ++step;
}
END
start_job 1 ./program
wait_until test -e ready
start_session
run_tgfs gdb job 0 -- -batch -ex 'printf "difference: %ld\n", *mapped_step - step'
expect_output '^difference: (0|-1)$|Cannot access memory'
