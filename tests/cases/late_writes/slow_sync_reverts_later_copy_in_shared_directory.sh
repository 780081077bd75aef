#!/bin/bash
# A write that has returned never takes effect after a later write did. Two nodes share a directory, whose storage takes
# 8 s for one fsync. A replacement through one node returns as `unknown` meanwhile, and a newer version through the
# other node is confirmed. The first node then renames its temporary file without a check of the write's expiry.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1

mkdir storage shared
echo 'version 0' > storage/app.conf
compile_c slow_sync.so -shared -fPIC << 'END'
#include <dlfcn.h>
#include <unistd.h>
static int sync_file(void) { if (unlink("/tmp/case/is_sync_slow") == 0) sleep(8); return 0; }
int fuse_main_real(int argument_count, char** arguments, void** operations, long size, void* data) {
  operations[20] = sync_file;  // `fsync` in libfuse 2.
  return ((int (*)())dlvsym(RTLD_NEXT, "fuse_main_real", "FUSE_2.6"))(argument_count, arguments, operations, size, data);
}
END
LD_PRELOAD=$PWD/slow_sync.so bindfs -f --multithreaded storage shared &
wait_until mountpoint -q shared
start_session --simulate 2 --export "data=$PWD/shared:rw"

((!trigger)) || touch is_sync_slow
echo 'version 1' > app.conf
run_tgfs cp --timeout 2s -w sim1 app.conf data/
echo 'version 2' > app.conf
run_tgfs cp -w sim0 app.conf data/
expect_status 0
expect_equal content 'version 2' "$(< storage/app.conf)"
sleep 9
expect_equal content 'version 2' "$(< storage/app.conf)"
