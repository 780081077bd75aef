#!/bin/bash
# A writer with a block buffer has written half of a line when its log is rotated, and another writer starts the new
# file. `tgfs tail -f` prints that line whole, once it has its newline. With trigger=0 the log is not rotated.
. "$CASE_COMMON"
trigger=1
mkdir export
exec 3>> export/log
printf 'start\nloss=12' >&3
start_session --simulate 1 --export "data=$PWD/export" 3>&-
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q start lines
if ((trigger)); then
  mv export/log export/log.1
  echo 'other writer' >> export/log
  wait_until grep -q 'other writer' lines
fi
printf '34\n' >&3
wait_until grep -q 34 lines
grep -q 'loss=1234' lines || fail_case "the line is split: $(cat lines)"
# The unfinished line of a rotated file appears when its writer closes the file.
exec 4>> export/log
printf 'last words' >&4
mv export/log export/log.2
echo 'third writer' >> export/log
wait_until grep -q 'third writer' lines
exec 4>&-
wait_until grep -q 'last words' lines
