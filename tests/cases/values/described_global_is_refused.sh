#!/bin/bash
# Every file has debug information, so `globals/NAME` gives a value, and does not say that the information is missing.
# In one program, a C variable has the name of the namespace of a static variable. The other has a static `verbose` and
# also uses a library's external `verbose`, of which it has a copy relocation. With trigger=0 the names differ.
# packages: g++
. "$CASE_COMMON"
trigger=1
suffix=_other
((!trigger)) || suffix=''
gcc -g -c -o timer.o -xc - <<< "int timer$suffix = 1;"
echo 'extern "C" int pause(); namespace timer { static int count = 5; } int main() { pause(); return timer::count++; }' > main.cpp
g++ -g -o namespace main.cpp timer.o
compile_c liboptions.so -g -shared -fPIC <<< 'int verbose = 4;'
echo "static int verbose$suffix = 9; int log_step(void) { return verbose$suffix++; }" > log.c
compile_c relocation -g log.c -L. "-Wl,-rpath,$PWD" -loptions <<< 'extern int verbose; int main(void) { pause(); return verbose; }'
for job_name in namespace relocation; do start_job 1 ./$job_name; done
wait_until_idle
start_session
run_tgfs read jobs/namespace/0/globals/timer.count
namespace_output=$output
run_tgfs read jobs/relocation/0/globals/verbose
[[ "$namespace_output $output" == 5\ [49] ]] || fail_case "expected 5, and 4 or 9, got: $namespace_output; $output"
