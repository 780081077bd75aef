#!/bin/bash
# Two libraries differ only in the name of a static function, so GNU ld gives them one build ID. Rank 0 waits in
# solve_sea of the first and rank 1 in solve_ice of the second. Each stack has the name from the rank's own library.
. "$CASE_COMMON"
trigger=1
link_options=()
((trigger)) || link_options=('-Wl,--build-id=uuid')
for name in sea ice; do
  compile_c lib$name.so -shared -fPIC "${link_options[@]}" <<< "static void solve_$name(void) { pause(); } void run_model(void) { solve_$name(); }"
done
readelf -n libsea.so libice.so | grep 'Build ID'
compile_c program -include dlfcn.h <<< 'int main(int count, char** paths) { ((void (*)())dlsym(dlopen(paths[1], RTLD_NOW), "run_model"))(); }'
start_rank 0 2 ./program ./libsea.so
start_rank 1 2 ./program ./libice.so
wait_until_idle
start_session
run_tgfs read jobs/job/@0:timeout=20s/stack
expect_output solve_sea
run_tgfs read jobs/job/@1:timeout=20s/stack
((exit_status == 3)) || expect_output solve_ice
