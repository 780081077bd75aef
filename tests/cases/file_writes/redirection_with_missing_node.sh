#!/bin/bash
# With a node down, `>` to a group on the mount leaves each live node the old or the whole new content.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..3}
for node in sim{0..3}; do echo old > hosts/$node/config; done
start_mounted_session --simulate 4 --export 'data=hosts/{node}:rw'
if ((trigger)); then kill_daemon sim3; fi
run_command bash -c '{ echo a=1; echo b=2; echo c=3; } > mnt/nodes/@all/files/data/config'
((!trigger)) || expect_status 1
for path in hosts/sim{0..2}/config; do
  [[ $(< $path) == old ]] || expect_equal "content of $path" 'a=1 b=2 c=3' "$(xargs < $path)"
done
