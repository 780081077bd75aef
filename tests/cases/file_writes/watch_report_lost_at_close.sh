#!/bin/bash
# If the file system reports an exceeded quota only at close(2) or fsync(2), `tgfs watch` keeps the previous report
# and does not say that it saved the new one.
# user: root
# packages: libfuse3-dev
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
compile_c file_server -I/usr/include/fuse3 -lfuse3 -DIS_OVER_QUOTA=$trigger << 'END'
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fuse.h>
#include <stdio.h>
#include <unistd.h>
typedef struct fuse_file_info File;
int get_result(int value) { return value < 0 ? -errno : value; }
int get_attributes(const char* path, struct stat* status, File* file) { return get_result(stat(path[1] ? path + 1 : ".", status)); }
int create_file(const char* path, mode_t mode, File* file) { file->fh = creat(path + 1, mode); return 0; }
int rename_file(const char* source, const char* target, unsigned flags) { return get_result(rename(source + 1, target + 1)); }
int remove_file(const char* path) { return get_result(unlink(path + 1)); }
int write_data(const char* path, const char* data, size_t size, off_t offset, File* file) {
  return IS_OVER_QUOTA ? -EDQUOT : get_result(pwrite(file->fh, data, size, offset));
}
int set_times(const char* path, const struct timespec* times, File* file) { return 0; }
void* enable_cache(struct fuse_conn_info* connection, struct fuse_config* config) {
  connection->want |= FUSE_CAP_WRITEBACK_CACHE;
  fchdir(0);
  return 0;
}
int main(int argument_count, char** arguments) {
  struct fuse_operations operations = {.init = enable_cache, .getattr = get_attributes, .create = create_file,
      .rename = rename_file, .unlink = remove_file, .write = write_data, .utimens = set_times};
  return fuse_main(argument_count, arguments, &operations, 0);
}
END
mkdir -m 777 storage remote
echo '{"job": "previous"}' > storage/report.json
./file_server -f -s -o allow_other remote < storage &
wait_until mountpoint -q remote
compile_c program -g <<< 'long mutex[8]; int main(void) { for (;;) pthread_mutex_lock(mutex); }'
start_session
start_job 2 ./program
run_tgfs watch --after 2s --output remote/report.json
expect_status 4
echo "report.json has $(stat -c %s storage/report.json) bytes"
if has_output 'saved the report'; then expected_job=job; else expected_job=previous; fi
grep -q "\"job\": \"$expected_job\"" storage/report.json ||
  fail_case "expected the report of '$expected_job', got $(stat -c %s storage/report.json) bytes after: $output"
