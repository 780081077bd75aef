#!/bin/bash
# `objcopy --redefine-sym` makes libice.so from libsea.so, and keeps the build ID. Rank 0 waits in solve_sea of the
# first and rank 1 in solve_ice of the second. Each stack has the name from the rank's own library.
. "$CASE_COMMON"
trigger=1
compile_c libsea.so -shared -fPIC -Wl,--build-id <<< 'static void solve_sea(void) { pause(); } void run_model(void) { solve_sea(); }'
if ((trigger)); then
  objcopy --redefine-sym solve_sea=solve_ice libsea.so libice.so
else
  sed s/solve_sea/solve_ice/g libsea.so.c | compile_c libice.so -shared -fPIC -Wl,--build-id=uuid
fi
compile_c program -include dlfcn.h <<< 'int main(int count, char** paths) { ((void (*)())dlsym(dlopen(paths[1], RTLD_NOW), "run_model"))(); }'
start_rank 0 2 ./program ./libsea.so
start_rank 1 2 ./program ./libice.so
wait_until_idle
start_session
run_tgfs read jobs/job/@0:timeout=20s/stack
expect_output solve_sea
run_tgfs read jobs/job/@1:timeout=20s/stack
((exit_status == 3)) || expect_output solve_ice
