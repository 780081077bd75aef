#!/bin/bash
# All ranks wait in one line, and nothing but NVML shows the one whose GPU has failed. NVML is a mock.
# user: root
. "$CASE_COMMON"
mkdir devices devices/shm lib
cp -a /dev/{null,urandom} devices/
touch devices/nvidia{-uvm,0,1}
mount --bind devices /dev
compile_c lib/libnvidia-ml.so.1 -shared -fPIC << 'END'
int nvmlInit_v2(void) { return 0; }
const char* nvmlErrorString(void) { return "GPU requires reset"; }
int nvmlDeviceGetCount_v2(unsigned* count) { *count = 2; return 0; }
int nvmlDeviceGetHandleByIndex_v2(unsigned index, long* device) { *device = index; return 0; }
int nvmlDeviceGetMinorNumber(long device, unsigned* number) { *number = device; return 0; }
int nvmlDeviceGetPowerUsage(long device) { return device == 1 ? 16 : 3; }
END
compile_c program <<< 'void cuCtxSynchronize(void) { pause(); } int main(void) { write(1, "\n", 1); cuCtxSynchronize(); }'
for rank in 0 1 2; do start_rank $rank 3 ./program >> log 3< /dev/nvidia-uvm 4< /dev/nvidia$((rank % 2)); done
wait_until has_lines 3 log
LD_LIBRARY_PATH=$PWD/lib start_session
run_tgfs diagnose --samples 3
expect_output 'Every rank waits for its GPU'
expect_output '^Suspect 1  \[1 rank: 1\]'
expect_output 'The GPU of rank 1 has an error: GPU requires reset'
expect_output '^Hosts of the suspects: login$'
