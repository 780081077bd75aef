#!/bin/bash
# An export's ENOSYS fails only the call on the mount that caused it.
# user: root
# packages: libfuse3-dev
. "$CASE_COMMON"
trigger=1
compile_c file_server -DTRIGGER=$trigger -I/usr/include/fuse3 -lfuse3 << 'END'
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fuse.h>
static void* initialize_connection(struct fuse_conn_info* connection, struct fuse_config* config) {
  connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;  // The default of libfuse 2.
  return 0;
}
static int get_attributes(const char* path, struct stat* status, struct fuse_file_info* info) {
  *status = (struct stat){.st_mode = path[1] ? S_IFREG | 0644 : S_IFDIR | 0755, .st_nlink = 1};
  return 0;
}
static int refuse_truncation(const char* path, off_t size, struct fuse_file_info* info) { return -EROFS; }
int main(int argument_count, char** arguments) {
  struct fuse_operations operations = {
      .init = initialize_connection, .getattr = get_attributes, .truncate = TRIGGER ? 0 : refuse_truncation};
  return fuse_main(argument_count, arguments, &operations, 0);
}
END
mkdir export
./file_server -f export &
wait_until mountpoint -q export
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
run_command bash -c 'echo new > mnt/nodes/sim0/files/data/file'
expect_status 1
run_command cat mnt/nodes/sim0/system/version
expect_status 0
