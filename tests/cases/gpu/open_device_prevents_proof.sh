#!/bin/bash
# A kernel can write to the host's memory, so a process that has a GPU open is not hung, whatever it waits for.
# user: root
. "$CASE_COMMON"
compile_c program << 'END'
#include <stdio.h>
#include <unistd.h>
int main(void) { puts("started"); fflush(stdout); pause(); }
END
mkdir devices
cp -a /dev/{null,urandom} devices/
mkdir devices/shm
touch devices/kfd
mount --bind devices /dev
job_name=with_device; start_job 1 ./program >> log 3< /dev/kfd
job_name=without_device; start_job 1 ./program >> log
wait_until has_lines 2 log
start_session
run_tgfs diagnose without_device --samples 3
expect_output '^hung'
run_tgfs diagnose with_device --samples 3
expect_output '^stalled'
expect_output 'the work of the device'
