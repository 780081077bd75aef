#!/bin/bash
# A rank has loaded a library without a build ID. A new release is then mounted over its directory, in which the library
# has equal headers and the same inode number, but another function name. The stack never has the new name.
# user: root
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
if ((trigger)); then build_id=none; else build_id=uuid; fi
mkdir release
mount_release() {
  mount -t tmpfs tmpfs release
  compile_c libmodel.so -shared -fPIC -Wl,--build-id=$build_id <<< "static void $1(void) { pause(); } void run_model(void) { $1(); }"
  cp libmodel.so release
}
compile_c program -include dlfcn.h <<< 'int main(int count, char** paths) { ((void (*)())dlsym(dlopen(paths[1], RTLD_NOW), "run_model"))(); }'
mount_release solve_old
start_job 1 ./program release/libmodel.so
wait_until_idle
mount_release solve_new
start_session
run_tgfs read jobs/job/@0:timeout=20s/stack
expect_status '[03]'
! has_output solve_new || fail_case "expected solve_old or a partial result without solve_new, got: $output"
