#!/bin/bash
# Another host replaces a file on an exported FUSE file system that reports no inode numbers, as sshfs does. The first
# write of a library's earlier descriptor must leave the new file alone. With trigger=0 the file system reports them.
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
start_session --simulate 1 --export "data=$PWD/remote:rw"
run_command python3 - << 'END'
import os, tgfs
with tgfs.Session() as session:
    file = session.open("nodes/@all/files/data/state", os.O_RDWR)
    os.rename("storage/state", "storage/state.old")
    with open("storage/state", "w") as replacement:
        replacement.write("new content\n")
    try:
        file.write(b"OLD")
    except OSError as error:
        print(error)
END
expect_status 0
expect_equal 'new file' 'new content' "$(< storage/state)"
