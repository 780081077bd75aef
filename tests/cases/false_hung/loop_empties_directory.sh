#!/bin/bash
# A rank removes 10 files of a directory in a second, and exits when none is left. Only the frame of a function that has
# returned holds their names. The job is not `hung`. With trigger=0 they are in a global. Needs perf events to fail.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline -DTRIGGER=$trigger << 'END'
#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>
char global_buffer[512];
int remove_entry(void) {
  char local_buffer[512], *buffer = TRIGGER ? local_buffer : global_buffer;
  int directory = open("/dev/shm/queue", O_RDONLY), size = getdents64(directory, buffer, 512), is_removed = 0;
  for (int offset = 0; !is_removed && offset < size;) {
    struct dirent64* entry = (struct dirent64*)(buffer + offset);
    is_removed = unlinkat(directory, entry->d_name, 0) == 0;
    offset += entry->d_reclen;
  }
  close(directory);
  return is_removed;
}
int main(void) {
  close(creat("ready", 0644));
  while (remove_entry()) usleep(100000);
}
END
mkdir /dev/shm/queue
touch /dev/shm/queue/{1000..1600}
start_session
start_job 1 ./program
wait_until test -e ready
run_tgfs diagnose job
expect_output '^(progressing|undetermined), '
