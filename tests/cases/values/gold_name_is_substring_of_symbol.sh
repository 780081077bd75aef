#!/bin/bash
# gold's --gc-sections has removed the global `id`, whose offset in its section is an address in the array `grid`. It is
# optimized out. With trigger=0 its name is not a part of the array's name.
. "$CASE_COMMON"
trigger=1
name=level
((!trigger)) || name=id
echo "char unused_buffer[1 << 16] = {1}; int $name = 100;" > unused.c
compile_c program -g unused.c -fuse-ld=gold -Wl,--gc-sections << 'END'
int grid[1 << 16] = {1};
int main(void) { pause(); return grid[0]; }
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read "jobs/job/@0:timeout=30s/globals/$name"
expect_output '^ +(100|<optimized out>)$'
