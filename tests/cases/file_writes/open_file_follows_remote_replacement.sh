#!/bin/bash
# An open pins its file. Another host renames the file on a shared FUSE file system, for which bindfs stands, and creates a
# new one. A write on the descriptor leaves the new file alone, as it does on a descriptor of that file system itself. With
# trigger=0 the node's own host replaces the file.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs storage remote
directory=storage
((trigger)) || directory=remote
start_mounted_session --simulate 1 --export "data=$PWD/remote:rw"
for path in remote/state mnt/nodes/sim0/files/data/state; do
  echo 'old content' > remote/state
  exec 3<> "$path"
  mv $directory/state $directory/state.old
  echo 'new content' > $directory/state
  printf OLD >&3 || true
  exec 3>&-
  expect_equal "new file after a write to the old $path" 'new content' "$(cat storage/state)"
done
