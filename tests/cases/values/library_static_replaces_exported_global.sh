#!/bin/bash
# A library has a private `static int iteration` with debug information. `globals/NAME` fails or gives the external
# variable of that name, also if its file is stripped and exports it in `.dynsym`, or if both are in a C++ namespace.
# With trigger=0 the static variables have another name.
# packages: g++
. "$CASE_COMMON"
trigger=1
name=call_count
((!trigger)) || name=iteration
compile_c liblog.so -g -shared -fPIC <<< "static int $name = 7; int log_step(void) { return $name++; }"
compile_c libsolver.so -s -shared -fPIC <<< 'int iteration = 1000; void solve_system(void) { pause(); }'
g++ -g -shared -fPIC -o libtrace.so -xc++ - <<< "namespace ocean { static int $name = 7; int trace_step() { return $name++; } }"
link_options=(-L. "-Wl,-rpath,$PWD" "-Wl,--no-as-needed")
compile_c stripped -g "${link_options[@]}" -llog -lsolver <<< 'int main(void) { solve_system(); }'
g++ -o namespace -xc++ - "${link_options[@]}" -ltrace <<< 'extern "C" int pause(); namespace ocean { int iteration = 1000; } int main() { pause(); }'
for job_name in stripped namespace; do start_job 1 ./$job_name; done
wait_until_idle
start_session
wrong_values=''
for path in stripped/0/globals/iteration namespace/0/globals/ocean.iteration; do
  run_tgfs read "jobs/$path"
  [[ $exit_status != 0 || $output == 1000 ]] || wrong_values+="$path=$output "
done
expect_equal 'values other than 1000' '' "$wrong_values"
