#!/bin/bash
# As rebuild_with_equal_build_id, but both libraries are named libmodel.so.
. "$CASE_COMMON"
trigger=1
link_options=()
((trigger)) || link_options=('-Wl,--build-id=uuid')
for name in sea ice; do
  mkdir $name
  compile_c libmodel.so -shared -fPIC "${link_options[@]}" <<< "static void solve_$name(void) { pause(); } void run_model(void) { solve_$name(); }"
  mv libmodel.so $name
done
readelf -n ./*/libmodel.so | grep 'Build ID'
compile_c program -include dlfcn.h <<< 'int main(int count, char** paths) { ((void (*)())dlsym(dlopen(paths[1], RTLD_NOW), "run_model"))(); }'
start_rank 0 2 ./program sea/libmodel.so
start_rank 1 2 ./program ice/libmodel.so
wait_until_idle
start_session
run_tgfs read jobs/job/@0:timeout=20s/stack
expect_output solve_sea
run_tgfs read jobs/job/@1:timeout=20s/stack
((exit_status == 3)) || expect_output solve_ice
