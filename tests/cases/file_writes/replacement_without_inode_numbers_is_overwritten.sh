#!/bin/bash
# Another host replaces a file on an exported FUSE file system that reports no inode numbers, as sshfs does. A write on an
# earlier descriptor leaves the new file alone. With trigger=0 the file system reports them.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
compile_c hide_inode_numbers.so -shared -fPIC -DTRIGGER=$trigger << 'END'
#include <dlfcn.h>
#include <string.h>
int fuse_opt_add_arg(void* arguments, const char* argument) {
  if (TRIGGER && strstr(argument, "_ino")) return 0;
  return ((int (*)())dlsym(RTLD_NEXT, "fuse_opt_add_arg"))(arguments, argument);
}
END
LD_PRELOAD=$PWD/hide_inode_numbers.so bindfs storage remote
echo 'old content' > remote/state
start_mounted_session --simulate 1 --export data=remote:rw
exec 3<> mnt/nodes/sim0/files/data/state
mv storage/state storage/state.old
echo 'new content' > storage/state
printf OLD >&3 || true
expect_equal 'new file' 'new content' "$(< storage/state)"
