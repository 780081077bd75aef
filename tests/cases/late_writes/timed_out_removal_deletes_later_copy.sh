#!/bin/bash
# `tgfs rm -r` of a tree on slow storage (10 ms for each unlink) returns at its default timeout. `tgfs cp` then copies a
# file into the tree, and the node confirms it. The removal, which has returned, must not take effect after that later
# write. A failure of the copy is correct too. With trigger=0 the storage is fast.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p storage/output/step{1..10} remote
touch storage/output/step{1..10}/part{1..100}
compile_c slow_unlink.so -shared -fPIC -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <unistd.h>
int unlink(const char* path) { usleep(TRIGGER * 10000); return unlinkat(AT_FDCWD, path, 0); }
END
LD_PRELOAD=$PWD/slow_unlink.so bindfs storage remote
start_session --simulate 1 --export "data=$PWD/remote:rw"
last_directory=$(ls -U remote/output | tail -1)
run_tgfs rm -r data/output
echo 'new result' > result
run_tgfs mkdir -p "data/output/$last_directory"
run_tgfs cp result "data/output/$last_directory/result"
((exit_status == 0)) || exit 0
expect_equal 'the file after the copy' 'new result' "$(< "storage/output/$last_directory/result")"
sleep 12
expect_equal 'the file 12 s later' 'new result' "$(cat "storage/output/$last_directory/result" 2>&1)"
