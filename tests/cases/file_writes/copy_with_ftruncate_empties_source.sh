#!/bin/bash
# Node.js copies a member's file to its own group on the mount. It opens the destination without O_TRUNC, and then
# calls ftruncate. The source keeps its content. With trigger=0 the destination is the source's own path.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..1}
echo 'the only copy' > hosts/sim0/input
echo old > hosts/sim1/input
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
destination=mnt/nodes/sim0/files/data/input
if ((trigger)); then destination=mnt/nodes/@all/files/data/input; fi
# The calls of libuv's uv_fs_copyfile, which fs.copyFileSync uses.
run_command python3 - mnt/nodes/sim0/files/data/input $destination << 'END'
import os, sys
source = os.open(sys.argv[1], os.O_RDONLY)
destination = os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT)
if not os.path.sameopenfile(source, destination):
    os.ftruncate(destination, 0)
    os.write(destination, os.read(source, 65536))
END
expect_equal 'content of the source' 'the only copy' "$(< hosts/sim0/input)"
