#!/bin/bash
# A library has a private `static int iteration`. If the program's external `iteration` has no debug information,
# `globals/iteration` fails or gives that one. If it is in another library, with debug information, the read gives it.
. "$CASE_COMMON"
trigger=1
name=call_count
((!trigger)) || name=iteration
compile_c liblog.so -g -shared -fPIC <<< "static int $name = 7; int log_step(void) { return $name++; }"
compile_c libsolver.so -g -shared -fPIC <<< 'int iteration = 1000; void solve_system(void) { pause(); }'
link_options=(-L. "-Wl,-rpath,$PWD" -llog)
compile_c release "${link_options[@]}" <<< 'int iteration = 1000; int main(void) { log_step(); pause(); }'
compile_c driver -g "${link_options[@]}" -lsolver <<< 'int main(void) { log_step(); solve_system(); }'
for job_name in release driver; do start_job 1 ./$job_name; done
wait_until_idle
start_session
run_tgfs read jobs/driver/0/globals/iteration
library_value=$output
run_tgfs read jobs/release/0/globals/iteration
((exit_status != 0)) || expect_equal 'global of the program without debug information' 1000 "$output"
expect_equal 'external global of the library' 1000 "$library_value"
