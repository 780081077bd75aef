#!/bin/bash
# `apptainer --containall` replaces itself by `starter`, with a new environment. A shell of that name is the mock.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
cp /bin/dash starter
compile_c solver <<< 'int main(void) { write(1, "\n", 1); pause(); }'
start_session
container=(env -i ./starter -c './solver; :')
mpirun.openmpi -n 2 "${container[@]}" > direct.log &
wait_until has_lines 2 direct.log
run_tgfs stacks
expect_status 1
expect_output 'Apptainer has removed its variables'
kill $!
wait $! || true
mpirun.openmpi -n 2 timeout 0 "${container[@]}" > wrapped.log &
wait_until has_lines 2 wrapped.log
run_tgfs read jobs/@all/@all/cmdline
expect_status 0
expect_output '^ *./solver'
