#!/bin/bash
# A signal never ends `fstat` on the mount with EINTR, also for an open directory of an export. With trigger=0 the descriptor
# is that of a file.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p export/directory
echo text > export/file
start_mounted_session --simulate 1 --export "data=$PWD/export"
compile_c program << 'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
void handle_signal(int number) {}
int main(int argument_count, char** arguments) {
  struct stat status;
  int descriptor = open(arguments[1], O_RDONLY);
  signal(SIGALRM, handle_signal);
  ualarm(1000, 1000);
  for (int index = 0; index < 5000; ++index) if (fstat(descriptor, &status)) return perror("fstat"), 1;
}
END
name='file'
if ((trigger)); then name=directory; fi
run_command ./program mnt/nodes/sim0/files/data/$name
expect_status 0
