#!/bin/bash
# The executable exports `step` without debug information, and a library built with -fvisibility=hidden has its own `step`.
# `globals/step` gives the executable's value or fails. With trigger=0 the library's variable is static.
. "$CASE_COMMON"
trigger=1
storage_class=static
if ((trigger)); then storage_class=''; fi
compile_c libhalo.so -g -shared -fPIC -fvisibility=hidden << END
$storage_class int step = 7;
__attribute__((visibility("default"))) int get_step(void) { return step; }
END
compile_c program -rdynamic -L. -lhalo -Wl,-rpath,"$PWD" << 'END'
int step = 100;
int main(void) { get_step(); pause(); }
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/0/globals/step
reject_output '^7$'
