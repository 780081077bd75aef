#!/bin/bash
# Each node has releases/v1, releases/v2 and the link releases/current to v2. `cp MEMBER GROUP` copies sim0's file of v2
# to releases/@all, in which that file is a member twice. Members keep their content until the commit, so the source
# must survive. With trigger=0 there is no link.
# user: root
. "$CASE_COMMON"
trigger=1
for node in sim{0,1}; do
  mkdir -p hosts/$node/releases/v{1,2}
  echo old > hosts/$node/releases/v1/app.conf
  echo new > hosts/$node/releases/v2/app.conf
  if ((trigger)); then ln -s v2 hosts/$node/releases/current; fi
done
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command cp mnt/nodes/sim0/files/data/releases/v2/app.conf mnt/nodes/@all/files/data/releases/@all/app.conf
expected=$( ((exit_status == 0)) && echo 'new new new new' || echo 'old new old new')
expect_equal "contents after exit status $exit_status" "$expected" "$(cat hosts/sim{0,1}/releases/v{1,2}/app.conf | xargs)"
