#!/bin/bash
# `check-filter` reads a sample whose name is in brackets. With trigger=0 the path starts with `./`.
trigger=1
. "$CASE_COMMON"
compile_plugin total '' ''
echo main | tee '[0-15]' 16
sample='./[0-15]'
if ((trigger)); then sample='[0-15]'; fi
run_tgfs check-filter plugins/total.so "$sample" 16
expect_status 0
