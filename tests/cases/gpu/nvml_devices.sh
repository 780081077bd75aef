#!/bin/bash
# `gpu` has the devices on which a rank runs kernels. A library that is absent, crashes or blocks costs only that file.
# The library is a mock with two devices, of which the second has the PID in the file `pid`.
. "$CASE_COMMON"
start_job 2 sleep 1000
echo "${rank_pids[1]}" > pid
mkdir lib
LD_LIBRARY_PATH=$PWD/lib start_session
compile_c mock -shared -fPIC -DDIRECTORY="\"$PWD/\"" << 'END'
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int nvmlInit_v2(void) {
  FILE* log = fopen(DIRECTORY "queries", "a"); fprintf(log, "%d\n", getpid()); fclose(log);
  return access(DIRECTORY "no_driver", F_OK) ? 0 : 9;
}
const char* nvmlErrorString(int code) { return code == 9 ? "Driver Not Loaded" : "GPU requires reset"; }
int nvmlDeviceGetCount_v2(unsigned* count) { *count = 2; return 0; }
int nvmlDeviceGetHandleByIndex_v2(unsigned index, long* device) {
  if (index == 1 && !access(DIRECTORY "crash", F_OK)) abort();
  if (index == 1 && !access(DIRECTORY "block", F_OK)) pause();
  *device = index; return 0;
}
int nvmlDeviceGetName(long device, char* text, unsigned size) { snprintf(text, size, "Mock %ld", device); return 0; }
int nvmlDeviceGetMinorNumber(long device, unsigned* number) { *number = device; return 0; }
int nvmlDeviceGetUtilizationRates(long device, unsigned* rates) { rates[0] = 97; rates[1] = 3; return 0; }
int nvmlDeviceGetPowerUsage(long device, unsigned* milliwatts) { return 3; }
int nvmlDeviceGetPcieReplayCounter(long device, unsigned* count) { return 16; }
int nvmlDeviceGetCurrentClocksThrottleReasons(long device, unsigned long* mask) { *mask = 0x41; return 0; }
int nvmlDeviceGetTotalEccErrors(long device, int type, int counter, unsigned long* count) { *count = 2 * type; return 0; }
int nvmlDeviceGetComputeRunningProcesses_v3(long device, unsigned* count, struct { unsigned pid; unsigned long bytes; }* first) {
  fscanf(fopen(DIRECTORY "pid", "r"), "%u", &first->pid); first->bytes = 4096; *count = device; return 0;
}
END
cp mock lib/libnvidia-ml.so.1
run_tgfs read jobs/job/@all/gpu
expect_status 0
expect_equal 'query count' 1 "$(wc -l < queries)"
run_tgfs read jobs/job/0/gpu
expect_equal 'rank 0' 'device_count: 0' "$output"
run_tgfs read jobs/job/1/gpu
expect_equal 'rank 1' 'device_count: 1
device: 1
name: Mock 1
utilization_percent: 97
memory_utilization_percent: 3
throttling: hardware thermal slowdown
errors: 2 uncorrected ECC errors, GPU requires reset
process_memory_bytes: 4096' "$output"

touch crash
run_tgfs read jobs/job/@all/gpu
expect_status 3
expect_output 'NVML: its process crashed, at device 1'
mv crash block
run_tgfs read jobs/job/@all:timeout=2s/gpu
expect_status 3
expect_output 'NVML: no response within the timeout, at device 1'
wait_until test ! -e "/proc/$(tail -n 1 queries)"
mv block no_driver
wait_until eval "run_tgfs read jobs/job/1/gpu; has_output '^unknown: NVML: Driver Not Loaded$'"
echo 'no library' > lib/libnvidia-ml.so.1
run_tgfs read jobs/job/1/gpu
expect_status 0
expect_output '^device_count: unknown$'
