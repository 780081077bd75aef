#!/bin/bash
# A rank spends a quarter of its time in relax_grid, whose local array takes 100 KB of stack, as Fortran's automatic
# arrays do. `tgfs profile` must give that share: with about 600 samples, 25% has a standard error below 2 points.
# exclusive: yes
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 -fno-inline -DARRAY_BYTES=$((trigger ? 100000 : 1000)) << 'END'
#include <time.h>
volatile long counter;
long get_time_us(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
void compute(long duration_us) { for (long end_us = get_time_us() + duration_us; get_time_us() < end_us;); }
void relax_grid(void) { volatile char grid[ARRAY_BYTES]; for (int index = 0; index < ARRAY_BYTES; index += 1024) grid[index] = 1; compute(250); counter++; }
void move_particles(void) { compute(750); counter++; }
int main(void) { for (;;) { relax_grid(); move_particles(); } }
END
start_job 1 ./program
start_session
run_tgfs profile job --duration 30s
expect_status 0
get_percent() { awk -v frame="$1" '$NF == frame {sum += $1} END {print int(sum)}' <<< "$output"; }
percent=$((100 * $(get_percent relax_grid) / ($(get_percent relax_grid) + $(get_percent move_particles))))
((percent >= 17)) || fail_case "share of relax_grid in the two functions: expected 25%, got $percent%"
