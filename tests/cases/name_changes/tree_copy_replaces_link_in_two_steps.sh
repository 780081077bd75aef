#!/bin/bash
# `tgfs cp -r` updates the symbolic link `current`, while a reader on each node resolves it. As `tgfs cp` replaces each
# file atomically, the reader must always find the old or the new link. With trigger=0 the link's target does not
# change.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1} release/v{0,1}
ln -s v0 release/current
start_session --simulate 2 --export 'data=hosts/{node}:rw'
tgfs cp -r release data/
python3 - << 'END' > absence_count &
import os
absence_count = 0
while not os.path.exists("is_done"):
    absence_count += not os.path.islink("hosts/sim0/release/current")
print(absence_count)
END
reader_pid=$!
for round in {1..40}; do
  ln -sfn "v$((round * trigger % 2))" release/current
  tgfs cp -r release data/ > /dev/null
done
touch is_done
wait $reader_pid
expect_equal 'lookups that found no link' 0 "$(< absence_count)"
