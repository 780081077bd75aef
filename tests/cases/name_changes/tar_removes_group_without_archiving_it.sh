#!/bin/bash
# `tar --remove-files` moves a group's directory into an archive. As for `mv GROUP /tmp`, the members' contents must
# survive, in the archive or on the nodes. tar never opens a file whose size is 0. With trigger=0 it archives each
# node's own directory.
# user: root
. "$CASE_COMMON"
trigger=1
for node in sim{0,1}; do mkdir -p hosts/$node/results; echo "energy of $node" > hosts/$node/results/output; done
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw,unlink'
if ((trigger)); then paths=(@all/files/data/results); else paths=(sim{0,1}/files/data/results); fi
run_command tar --remove-files -cf backup.tar -C mnt/nodes "${paths[@]}"
tar -tvf backup.tar
for node in sim{0,1}; do
  grep -rqa "energy of $node" backup.tar hosts ||
    fail_case "tar exited with status $exit_status, and the content of $node is neither in the archive nor on the node"
done
