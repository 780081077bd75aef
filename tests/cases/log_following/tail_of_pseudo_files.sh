#!/bin/bash
# `tgfs tail -n 1` prints the last line of a sysfs file and of a procfs file, whose sizes are nominal.
. "$CASE_COMMON"
trigger=1
mkdir copies
cat /sys/devices/system/cpu/online > copies/online
cat /proc/filesystems > copies/filesystems
sysfs_directory=$PWD/copies procfs_directory=$PWD/copies
if ((trigger)); then sysfs_directory=/sys/devices/system/cpu procfs_directory=/proc; fi
start_session --simulate 1 --export "sysfs=$sysfs_directory" --export "procfs=$procfs_directory"
mismatches=()
for path in sysfs/online procfs/filesystems; do
  run_tgfs tail -n 1 "$path"
  # A refusal is also correct.
  if ((exit_status == 0)) && [[ $output != "sim0: $(tail -n 1 "copies/${path#*/}")" ]]; then
    mismatches+=("$path: $(grep -c . <<< "$output" || true) lines;")
  fi
  expect_status '[013]'
done
expect_equal 'outputs that differ from the last line' '' "${mismatches[*]}"
