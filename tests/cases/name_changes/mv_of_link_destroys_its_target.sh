#!/bin/bash
# `tgfs mv LINK FILE`, where LINK is a symbolic link to FILE. mv refuses that ("are the same file"), and `tgfs mv`
# applies that command on each node, so the only copy of the content must survive. With trigger=0 the destination is a
# new name.
. "$CASE_COMMON"
trigger=1
for node in sim{0,1}; do
  mkdir -p hosts/$node
  echo "weights of $node" > hosts/$node/model.bin
  ln -s model.bin hosts/$node/latest
done
start_session --simulate 2 --export 'data=hosts/{node}:rw'
run_tgfs mv data/latest "data/$( ((trigger)) && echo model.bin || echo previous)"
ls -l hosts/sim0
expect_equal "contents after exit status $exit_status" 'weights of sim0 weights of sim1' "$(cat hosts/sim{0,1}/model.bin 2>&1 | xargs -d '\n')"
