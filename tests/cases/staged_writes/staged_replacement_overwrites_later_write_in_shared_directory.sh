#!/bin/bash
# Two nodes share a directory. A program has written to `> GROUP`. Another descriptor then replaces the content through
# sim0, and closes. The first program's close must not put its earlier bytes over the later ones. With trigger=0 each
# node has its own directory.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo old | tee hosts/sim{0,1}/file > /dev/null
directory=$( ((trigger)) && echo hosts/sim0 || echo 'hosts/{node}')
start_mounted_session --simulate 2 --export "data=$directory:rw"
run_command python3 - << 'END'
import os
descriptor = os.open("mnt/nodes/@all/files/data/file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
os.write(descriptor, b"earlier content\n")
with open("mnt/nodes/sim0/files/data/file", "w") as file:
    file.write("later\n")
os.close(descriptor)
END
expect_status 0
expect_equal content later "$(< hosts/sim0/file)"
