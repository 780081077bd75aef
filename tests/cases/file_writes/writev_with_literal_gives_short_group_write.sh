#!/bin/bash
# A group write never returns a short count, also if one segment of a `writev` is a string literal and the payload is on the
# heap. With trigger=0 the header is on the heap too.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
mount -t tmpfs -o size=1536K disk hosts/sim1
compile_c writer << 'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
int main(int argument_count, char** arguments) {
  char* header = atoi(arguments[1]) ? "header\n" : strdup("header\n");
  struct iovec segments[] = {{header, 7}, {memset(malloc(3 << 20), 'x', 3 << 20), 3 << 20}};
  printf("count %zd\n", writev(open("mnt/nodes/@all/files/data/file", O_WRONLY | O_CREAT | O_APPEND, 0644), segments, 2));
}
END
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command ./writer $trigger
wc -c hosts/*/file
expect_output '^count -1$'
