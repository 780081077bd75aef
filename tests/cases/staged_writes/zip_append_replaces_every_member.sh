#!/bin/bash
# Python's ZipFile(GROUP, "a") adds an entry. Each member must keep its earlier entry, whether that succeeds or is
# refused. With trigger=0 it opens one node's archive.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
add_entry='import sys, zipfile
with zipfile.ZipFile(sys.argv[1], "a") as archive: archive.writestr(sys.argv[2], "content")'
for node in sim{0,1}; do python3 -c "$add_entry" hosts/$node/results.zip earlier; done
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 -c "$add_entry" "mnt/nodes/$( ((trigger)) && echo @all || echo sim0)/files/data/results.zip" later
for node in sim{0,1}; do
  run_command python3 -m zipfile -l hosts/$node/results.zip
  expect_output '^earlier '
done
