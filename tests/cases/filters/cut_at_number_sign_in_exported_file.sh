#!/bin/bash
# `cut=^\s*$` cuts an exported file at its first blank line, not at the line `    #1 copy_tile` of a sanitizer's
# report, so reports with different callers form different classes. With trigger=0 the frames have no `#`.
trigger=1
. "$CASE_COMMON"
prefix=
if ((trigger)); then prefix='#'; fi
for node in sim{0,1}; do
  mkdir -p "hosts/$node"
  printf '%s\n' 'ERROR: AddressSanitizer: heap-buffer-overflow' "    ${prefix}0 memcpy" "    ${prefix}1 copy_tile" \
    "    ${prefix}2 caller_on_$node" '' 'Shadow bytes' > "hosts/$node/asan.log"
done
start_session --simulate 2 --export 'logs=hosts/{node}'
run_tgfs read 'nodes/@all:cut=^\s*$/files/logs/asan.log'
expect_status 0
expect_output caller_on_sim0
expect_output caller_on_sim1
reject_output Shadow
