#!/bin/bash
# `install` and `mv` unlink their destination before they open their source. If that is the member by its local path, the node
# keeps the file, or refuses the unlink. sim0 is on the file system of /tmp, and sim1 is not. With trigger=0 the source is a copy.
# user: root
. "$CASE_COMMON"
trigger=1
store=.tgfs-removed-0
mkdir -p hosts/sim{0,1} "/tmp/$store/2000-01-01"
mount -t tmpfs tmpfs hosts/sim1
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
group=mnt/nodes/@all:timeout=60s/files/data

# Usage: copy_member PROGRAM NODE DIRECTORY. No member's content may be lost.
copy_member() {
  local source=hosts/$2/file
  for node in sim{0,1}; do echo "$node before $*" > hosts/$node/file; done
  ((trigger)) || { cp "$source" copy; source=copy; }
  run_command "$1" "$source" "$3/file"
  expect_equal "files with the source's content" 1 "$(grep -rlxF "$2 before $*" "hosts/$2" "/tmp/$store" | head -1 | wc -l)"
}
for program in install mv; do
  copy_member $program sim0 $group
  copy_member $program sim1 $group
  copy_member $program sim1 mnt/nodes/sim1/files/data
done
((trigger)) || exit 0
expect_equal 'kept files' '4 6' "$(for root in /tmp hosts/sim1; do find $root/$store -type f | wc -l; done | xargs)"
[[ ! -e /tmp/$store/2000-01-01 ]] || fail_case 'an expired directory remains'
run_tgfs read nodes/sim1/system/log
expect_output "kept the removed file 'file' as .*/hosts/sim1/$store/"

# Neither the store's own files nor those of `tgfs rm` are kept.
run_command rm -r $group/$store
expect_status 0
echo text | tee hosts/sim{0,1}/file
run_tgfs rm data/file
expect_equal 'names of sim1' '' "$(ls -A hosts/sim1)"

# A file that is too large, or that has no store, stays.
truncate -s 65M hosts/sim0/large
echo text > hosts/sim1/large
run_command install hosts/sim0/large $group/large
expect_output 'Operation not permitted'
run_tgfs read results/last
expect_output 'use .tgfs rm'
touch hosts/sim1/$store
run_command install hosts/sim1/large mnt/nodes/sim1/files/data/large
expect_output 'Operation not permitted'
expect_equal sizes '68157440 5' "$(stat -c %s hosts/sim{0,1}/large | xargs)"
