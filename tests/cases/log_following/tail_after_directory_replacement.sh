#!/bin/bash
# `tgfs tail -f` follows a log into a new directory at the same path: the symbolic link `latest` has a new target, or
# the directory was renamed or removed and created again.
. "$CASE_COMMON"
trigger=1
directories=(latest renamed removed)
mkdir -p export/{run1,run2,renamed,removed}
ln -s run1 export/latest
start_session --simulate 1 --export "data=$PWD/export"
for directory in "${directories[@]}"; do
  echo first > "export/$directory/log"
  tgfs tail -f --interval 100ms "data/$directory/log" > "$directory.stdout" 2> "$directory.stderr" &
  wait_until grep -qs first "$directory.stdout"
done
if ((trigger)); then
  ln -sfn run2 export/latest
  mv export/renamed export/renamed.old
  rm -r export/removed
  mkdir export/{renamed,removed}
fi
for directory in "${directories[@]}"; do
  rm -f "export/$directory/log"
  echo second > "export/$directory/log"
done
has_new_line() { grep -q second "$1.stdout"; }
failed_directories=()
for directory in "${directories[@]}"; do
  poll_until 5 has_new_line "$directory" || failed_directories+=("$directory")
done
expect_equal 'directories without the new line' '' "${failed_directories[*]}"
