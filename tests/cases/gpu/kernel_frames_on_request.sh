#!/bin/bash
# Only `--gpu-frames` or the name `gpu_stack` starts the debugger, which is a mock.
. "$CASE_COMMON"
compile_c libcuda.so.1 -shared -fPIC -Wl,-soname,libcuda.so.1 <<< 'void cuCtxSynchronize(void) { pause(); }'
compile_c program ./libcuda.so.1 -Wl,-rpath,"$PWD" <<< 'int main(void) { creat("ready", 0600); cuCtxSynchronize(); }'
mkdir tools
cat > tools/cuda-gdb << END
#!/bin/sh
echo "\$*" >> "$PWD/calls"
echo '#0  wait_for_flag (flag=..., deadline=...) at halo.cu:12'
echo '#1  exchange_halo<<<(4,1,1),(128,1,1)>>> (flag=...) at halo.cu:14'
END
chmod +x tools/cuda-gdb
start_job 1 ./program
wait_until test -e ready
PATH=$PWD/tools:$PATH start_session
run_tgfs ls jobs/job/0
reject_output gpu_stack
run_tgfs diagnose --samples 3
[[ ! -e calls ]] || fail_case 'the debugger ran without a request'
run_tgfs diagnose --samples 3 --gpu-frames
expect_equal frames '[GPU] exchange_halo<<<(4,1,1),(128,1,1)>>> at halo.cu:14 wait_for_flag at halo.cu:12' \
  "$(grep -A2 -F '[GPU]' <<< "$output" | xargs)"
expect_equal 'attach count' 1 "$(grep -c -- "-p ${rank_pids[0]} " calls)"
printf '#!/bin/sh\necho "ptrace: Operation not permitted."' > tools/cuda-gdb
run_tgfs read jobs/job/0/gpu_stack
expect_status 1
expect_output 'cuda-gdb showed no kernel: ptrace: Operation not permitted'
