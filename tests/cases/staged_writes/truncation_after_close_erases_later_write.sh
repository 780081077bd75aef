#!/bin/bash
# A program empties a node's file on the mount with fclose(fopen(PATH, "w")). After that has returned, a process on the
# node writes the file anew. The earlier truncation must not erase that content. No daemon fails or pauses. With
# trigger=0 the process waits 0.1 s.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
compile_c program << 'END'
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
void write_file(const char* path, const char* text) {
  FILE* file = fopen(path, "w");
  if (!file || fputs(text, file) < 0 || fclose(file) != 0) exit(2);
}
int main(int argument_count, char** arguments) {
  int lost_count = 0;
  for (int round = 0; round < 50; ++round) {
    write_file("export/state", "old\n");
    FILE* file = fopen("mnt/nodes/sim0/files/data/state", "w");
    if (!file || fclose(file) != 0) return 2;
    if (!atoi(arguments[1])) usleep(100000);
    write_file("export/state", "new state\n");
    usleep(100000);
    struct stat status;
    lost_count += stat("export/state", &status) != 0 || status.st_size != 10;
  }
  printf("%d\n", lost_count);
}
END
run_command ./program $trigger
expect_status 0
expect_equal 'lost writes of 50' 0 "$output"
