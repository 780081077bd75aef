#!/bin/bash
# A signal never ends `fstat` on the mount with EINTR, also for a directory that another thread has opened. With trigger=0
# the caller has opened it.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p export/directory
start_mounted_session --simulate 1 --export data=export
compile_c program -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int descriptor;
void handle_signal(int number) {}
void* open_directory(void* argument) { descriptor = open("mnt/nodes/sim0/files/data/directory", O_RDONLY); return 0; }
int main(void) {
  struct stat status;
  pthread_t thread;
  if (TRIGGER) pthread_create(&thread, 0, open_directory, 0), pthread_join(thread, 0);
  else open_directory(0);
  signal(SIGALRM, handle_signal);
  ualarm(1000, 1000);
  for (int index = 0; index < 2000; ++index) if (fstat(descriptor, &status)) return perror("fstat"), 1;
}
END
run_command ./program
expect_status 0
