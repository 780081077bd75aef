#!/bin/bash
# A C program writes a header and a static array of 3 MiB to a group with `writev`, as std::ofstream does.
# One node has room for only 2 MiB. The call returns
# the full count or fails, and never returns a short count. With trigger=0 the buffer is from malloc.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..1}
mount -t tmpfs -o size=2M tmpfs hosts/sim1
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
compile_c writer -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>
static char array[3 << 20];
int main(void) {
  char* buffer = memset(TRIGGER ? array : malloc(sizeof array), 'x', sizeof array);
  int descriptor = open("mnt/nodes/@all/files/data/file", O_WRONLY | O_CREAT, 0644);
  char header[8] = "header\n";
  struct iovec vectors[] = {{header, sizeof header}, {buffer, sizeof array}};
  printf("count: %zd\n", writev(descriptor, vectors, 2));
  return descriptor < 0;
}
END
run_command ./writer
expect_status 0
expect_output '^count: (3145736|-1)$'
