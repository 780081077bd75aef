#!/bin/bash
# Two jobs have stripped programs. The first is on a file system that hangs, so the repeated search for its debug file
# never returns. The debug file that is then installed beside the second program, on a healthy disk, is found.
# user: root
# packages: bindfs
# timeout: 150
. "$CASE_COMMON"
trigger=1
start_file_server
compile_c solver -g <<< 'void exchange_halo(void) { pause(); } int main(void) { exchange_halo(); }'
mkdir archive
for name in program solver; do
  objcopy --only-keep-debug $name archive/$name.debug
  objcopy --strip-all --add-gnu-debuglink=archive/$name.debug $name
done
cp program storage/
job_name=other start_job 1 remote/program
start_job 1 ./solver
wait_until_idle
start_session
job_name=other read_stacks
read_stacks
reject_output exchange_halo
((!trigger)) || pause_file_server
for _ in {1..5}; do sleep 1; read_stacks > /dev/null; done
cp archive/solver.debug .
has_function_name() { sleep 1; read_stacks > /dev/null; has_output exchange_halo; }
poll_until 70 has_function_name || true
resume_file_server
expect_output exchange_halo
