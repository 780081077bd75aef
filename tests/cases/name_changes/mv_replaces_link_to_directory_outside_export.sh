#!/bin/bash
# `archive` is a symbolic link to a directory outside the export, such as a scratch disk. mv moves a file into that
# directory, and tgfs refuses such a link with EACCES (files.md; N10). `tgfs mv FILE data/archive` instead replaces the
# link with FILE and exits with 0, so the next one destroys the first file on every node. With trigger=0 the directory
# is inside the export.
trigger=1
. "$CASE_COMMON"
for node in sim{0,1}; do
  directory=$PWD/hosts/$node/scratch
  if ((trigger)); then directory=$PWD/scratch/$node; fi
  mkdir -p "hosts/$node" "$directory"
  ln -s "$directory" "hosts/$node/archive"
  echo "first result of $node" > "hosts/$node/run1.out"
  echo "second result of $node" > "hosts/$node/run2.out"
done
start_session --simulate 2 --export "data=$PWD/hosts/{node}:rw"
run_tgfs mv data/run1.out data/archive
first_status=$exit_status
run_tgfs mv data/run2.out data/archive
ls -l hosts/sim0
expect_equal "files with the first result after exit statuses $first_status and $exit_status" 2 \
  "$(grep -rls '^first result' hosts scratch | wc -l)"
