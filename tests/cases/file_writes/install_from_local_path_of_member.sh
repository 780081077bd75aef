#!/bin/bash
# `install` and `mv` unlink their destination before they open their source, which can be a member by its local path. So the mount
# refuses an unlink unless the export allows it, and every member keeps its name and content. With trigger=0 the destination is new.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw' --export 'scratch=hosts/{node}:rw,unlink'
group=mnt/nodes/@all:timeout=60s/files
for node in sim{0,1}; do echo $node > hosts/$node/file; done
if ((!trigger)); then
  run_command install hosts/sim0/file $group/data/new
  expect_status 0
  exit
fi

for program in install mv 'cp --remove-destination'; do
  for directory in $group mnt/nodes/sim1/files; do
    # shellcheck disable=SC2086
    run_command $program hosts/sim1/file "$directory/data/file"
    expect_output 'Operation not permitted'
    expect_equal "contents after $program" 'sim0 sim1' "$(cat hosts/sim{0,1}/file | xargs)"
  done
done

# The refusal is the same if the first member lacks the name.
rm hosts/sim0/file
run_command rm -f $group/data/file
expect_output 'Operation not permitted'
run_tgfs read results/last
expect_output 'NAME=DIR:rw,unlink.*use .tgfs rm'

run_command rm $group/scratch/file
expect_status 0
echo text | tee hosts/sim{0,1}/other
run_tgfs rm data/other
expect_equal 'remaining files' '' "$(find hosts -type f)"
