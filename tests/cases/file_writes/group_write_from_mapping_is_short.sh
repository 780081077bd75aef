#!/bin/bash
# One node has room for 2 MiB of a group write of 3 MiB. The call fails and returns no short count, also from a mapped file
# or shared memory, or through sendfile or asynchronous I/O. With trigger=0 it is a `write` from the heap.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
mount -t tmpfs -o size=2M tmpfs hosts/sim1
truncate -s 3M source
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
compile_c writer -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <unistd.h>
enum { SIZE = 3 << 20 };
int open_group(void) {
  int descriptor = creat("mnt/nodes/@all:timeout=60s/files/data/file", 0644);
  if (descriptor < 0) exit(1);
  return descriptor;
}
long write_asynchronously(int descriptor) {
  aio_context_t context = 0;
  struct iocb request = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = descriptor, .aio_buf = (long)calloc(SIZE, 1),
                         .aio_nbytes = SIZE}, *requests = &request;
  struct io_event event;
  if (syscall(SYS_io_setup, 1, &context) || syscall(SYS_io_submit, context, 1L, &requests) != 1) exit(1);
  syscall(SYS_io_getevents, context, 1L, 1L, &event, NULL);
  return event.res;
}
int main(void) {
  printf("heap: %zd\n", write(open_group(), calloc(SIZE, 1), SIZE));
  if (!TRIGGER) return 0;
  int source = open("source", O_RDONLY);
  printf("mapped_file: %zd\n", write(open_group(), mmap(0, SIZE, PROT_READ, MAP_PRIVATE, source, 0), SIZE));
  printf("shared_memory: %zd\n", write(open_group(), mmap(0, SIZE, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0), SIZE));
  printf("sendfile: %zd\n", sendfile(open_group(), source, 0, SIZE));
  printf("asynchronous: %ld\n", write_asynchronously(open_group()));
}
END
run_command ./writer
expect_status 0
reject_output ': [0-9]'
