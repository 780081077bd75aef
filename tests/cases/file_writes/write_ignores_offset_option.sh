#!/bin/bash
# A write whose selector has `offset=6` is refused, or changes the bytes at that offset. It does not replace the whole
# file. With trigger=0 the option is misspelled, which is refused.
trigger=1
. "$CASE_COMMON"
mkdir data
printf 'mode: fast\nthreads: 8\n' > data/app.conf
start_session --simulate 1 --export data=data:rw
option=ofset
if ((trigger)); then option=offset; fi
run_tgfs write "nodes/@all:$option=6/files/data/app.conf" safe
run_command cat data/app.conf
expect_output '^threads: 8$'
