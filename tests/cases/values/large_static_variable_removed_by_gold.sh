#!/bin/bash
# As gold_without_local_symbols, but 64 KiB precede the static variable in its discarded section, so its offset is a valid address
# of other data. With trigger=0 the symbols stay.
. "$CASE_COMMON"
trigger=1
link_options=()
((!trigger)) || link_options=('-Wl,-x')
echo 'char table[1 << 16] = {1}; static int level = 100;' > defaults.c
compile_c program -g defaults.c -fuse-ld=gold -Wl,--gc-sections "${link_options[@]}" <<< 'static char grid[1 << 20]; int main(void) { return grid[pause()]; }'
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/@0:timeout=30s/globals/level
expect_output '<optimized out>'
