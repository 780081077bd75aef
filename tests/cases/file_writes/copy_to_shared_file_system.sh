#!/bin/bash
# `tgfs cp` to a shared file system, for which bindfs stands, is complete.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p storage/sim{0..15} shared
bindfs storage shared
export_directory="$PWD/shared/{node}"
if ((trigger)); then export_directory=$PWD/shared/sim0; fi
head -c 100K /dev/urandom > mesh.dat
start_session --simulate 16 --export "data=$export_directory:rw"
for _ in {1..40}; do
  run_tgfs cp mesh.dat data/
  cmp mesh.dat storage/sim0/mesh.dat
  expect_status 0
done
