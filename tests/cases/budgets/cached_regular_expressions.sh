#!/bin/bash
# Sixteen reads use distinct regular expressions with a counted Unicode class, and a read of 100 MB follows. With the
# defaults, every daemon stays below 256 MiB.
# timeout: 150
. "$CASE_COMMON"
trigger=1
mkdir export
echo line > export/log
for index in {0..4}; do head -c 15000000 /dev/urandom | base64 > export/large$index; done
start_session --simulate 1 --export "data=$PWD/export"
repeat_count=$((trigger ? 400 : 4))
for index in {1..16}; do
  pattern="a\\pL{$repeat_count}$index"
  run_tgfs read "nodes/@all:timeout=20s:filter=grep:pattern=$pattern:cut=${pattern}x/files/data/log"
done
tgfs read 'nodes/@all:timeout=20s:max_bytes=120000000/files/data/@large[0-4]' > /dev/null || true
for name in front_end sim0; do
  expect_at_most "peak memory of $name in MiB" 256 "$(get_memory_mib "$(get_daemon_pid $name)" VmHWM)"
done
