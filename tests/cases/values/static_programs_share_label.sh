#!/bin/bash
# Two ranks run unrelated static programs, `ocean` and `ice`, and each waits in its own function `solve`. Different
# functions have different labels, so the ranks form two classes, as they do with dynamic linking.
. "$CASE_COMMON"
trigger=1
link_options=()
((!trigger)) || link_options=(-static)
compile_c ocean -g "${link_options[@]}" <<< 'int salinity; void solve(void) { salinity++; pause(); } int main(void) { solve(); }'
compile_c ice -g "${link_options[@]}" <<< 'double thickness[99]; void solve(void) { for (int cell = 0; cell < 99; cell++) thickness[cell] = pause(); } int main(void) { solve(); }'
start_rank 0 2 ./ocean
start_rank 1 2 ./ice
wait_until_idle
start_session
read_stacks
expect_status 0
expect_class_count 2
reject_output '(pause|main) #'
