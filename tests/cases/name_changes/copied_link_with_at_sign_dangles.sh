#!/bin/bash
# `cp -a` copies a tree within one node's export on the mount. It has a link into a directory whose name starts with
# `@`, as npm's node_modules do. If cp succeeds, the copy's link must lead to the same content on the node. With
# trigger=0 the name has no `@`.
# user: root
. "$CASE_COMMON"
trigger=1
name=$( ((trigger)) && echo @scope || echo scope)
mkdir -p "export/modules/$name" export/modules/bin
echo program > "export/modules/$name/tool"
ln -s "../$name/tool" export/modules/bin/tool
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
run_command cp -a mnt/nodes/sim0/files/data/modules mnt/nodes/sim0/files/data/copy
((exit_status == 0)) || exit 0
expect_equal "content of the link to $(readlink export/copy/bin/tool)" program "$(cat export/copy/bin/tool 2>&1)"
