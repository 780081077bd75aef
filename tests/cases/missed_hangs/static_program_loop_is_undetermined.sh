#!/bin/bash
# A statically linked program that polls for a file and reads no clock is `hung`.
# With trigger=0 it is linked dynamically.
. "$CASE_COMMON"
trigger=1
options=()
if ((trigger)); then options=(-static); fi
compile_c program -g -O1 "${options[@]}" << 'END'
#include <unistd.h>
int main(void) { while (access("input", F_OK)) usleep(10000); }
END
start_job 1 ./program
sleep 1
run_tgfs diagnose
expect_output '^hung'
