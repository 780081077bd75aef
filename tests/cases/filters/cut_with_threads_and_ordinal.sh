#!/bin/bash
# Two static functions are named `helper`, and have different IDs. `--cut` ignores the ID, also with
# `--threads`.
. "$CASE_COMMON"
trigger=1
echo 'static void helper(void) { for (;;) pause(); } void send_halo(void) { helper(); }' > send.c
echo 'static void helper(void) { for (;;) pause(); } void receive_halo(void) { helper(); }' > receive.c
compile_c program -g send.c receive.c <<< 'int main(int count) { count > 1 ? send_halo() : receive_halo(); }'
start_rank 0 2 ./program
start_rank 1 2 ./program send
wait_until_idle
options=()
((trigger == 0)) || options=(--threads)
read_stacks --cut '^helper$' --timeout 20s "${options[@]}"
expect_class_count 2
reject_output pause
