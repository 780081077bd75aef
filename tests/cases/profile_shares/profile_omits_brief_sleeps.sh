#!/bin/bash
# A rank alternates 400 us of computation with a sleep of 400 us, so it spends over half of its wall time in
# wait_for_neighbor. `tgfs profile` gives each frame's share of wall time, including blocked time.
# exclusive: yes
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline -DPHASE_US=$((trigger ? 400 : 20000)) << 'END'
#include <time.h>
#include <unistd.h>
long get_time_us(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
void compute_step(void) { for (long end_us = get_time_us() + PHASE_US; get_time_us() < end_us;); }
void wait_for_neighbor(void) { usleep(PHASE_US); }
int main(void) { for (;;) { compute_step(); wait_for_neighbor(); } }
END
start_job 1 ./program
start_session
run_tgfs profile job --duration 10s
expect_status 0
percent=$(awk '$NF == "wait_for_neighbor" {print int($1)}' <<< "$output")
((${percent:-0} >= 25)) || fail_case "share of wait_for_neighbor: expected about 50%, got ${percent:-0}%: $output"
