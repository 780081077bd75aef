#!/bin/bash
# Only `--gpu-frames` or the name `gpu_stack` starts the debugger. It and NVML are mocks.
# user: root
. "$CASE_COMMON"
compile_c libcuda.so.1 -shared -fPIC -Wl,-soname,libcuda.so.1 <<< 'void cuCtxSynchronize(void) { pause(); }'
compile_c program ./libcuda.so.1 -Wl,-rpath,"$PWD" <<< 'int main(void) { creat("ready", 0600); cuCtxSynchronize(); }'
mkdir tools
cat > tools/cuda-gdb << END
#!/bin/sh
echo "\$*" >> "$PWD/calls"
timeout 0.2 cat && exit # The real one quits at the end of its input.
echo '#0  wait_for_flag (flag=..., deadline=...) at halo.cu:12'
echo '#1  exchange_halo<<<(4,1,1),(128,1,1)>>> (flag=...) at halo.cu:14 in _Z4waitv inlined from halo.cu:20'
END
chmod +x tools/cuda-gdb
mkdir devices devices/shm
cp -a /dev/{null,urandom} devices/
touch devices/nvidia-uvm
mount --bind devices /dev
start_job 1 ./program 3< /dev/nvidia-uvm
start_process ./program
wait_until test -e ready
mkdir lib
compile_c lib/libnvidia-ml.so.1 -shared -fPIC << END
int nvmlInit_v2(void) { return 0; }
int nvmlDeviceGetCount_v2(unsigned* count) { *count = 1; return 0; }
int nvmlDeviceGetHandleByIndex_v2(void) { return 0; }
int nvmlDeviceGetUtilizationRates(long device, unsigned* rates) { rates[0] = 100; return 0; }
int nvmlDeviceGetCurrentClocksEventReasons(long device, unsigned long* mask) { *mask = 4; return 0; }
int nvmlDeviceGetComputeRunningProcesses_v3(long device, unsigned* count, unsigned* pid) { *count = 1; *pid = ${rank_pids[0]}; return 0; }
END
LD_LIBRARY_PATH=$PWD/lib PATH=$PWD/tools:$PATH start_session
run_tgfs ls jobs/job/0
reject_output gpu_stack
run_tgfs diagnose --samples 3
expect_output '^  GPU 0, 100% busy; throttling: power cap$'
run_tgfs read "nodes/login/proc/${rank_pids[1]}/gpu_stack"
expect_output 'has not initialized CUDA'
[[ ! -e calls ]] || fail_case 'the debugger ran without a request'
run_tgfs diagnose --samples 3 --gpu-frames
expect_equal frames '[GPU] exchange_halo<<<(4,1,1),(128,1,1)>>> at halo.cu:14 wait_for_flag at halo.cu:12' \
  "$(grep -A2 -F '[GPU]' <<< "$output" | xargs)"
expect_equal 'attach count' 1 "$(grep -c -- "-p ${rank_pids[0]} " calls)"
printf '#!/bin/sh\necho "ptrace: Operation not permitted."' > tools/cuda-gdb
run_tgfs read jobs/job/0/gpu_stack
expect_status 1
expect_output 'cuda-gdb showed no kernel: ptrace: Operation not permitted'
printf '#!/bin/sh\necho "warning: Failed to attach in time"; echo "No CUDA kernels."' > tools/cuda-gdb
run_tgfs read jobs/job/0/gpu_stack
expect_status 1
expect_output 'Failed to attach in time'
