#!/bin/bash
# A program has written to `> GROUP`. The file is renamed, and another descriptor replaces its content through the new
# name, and closes. The first program's close must not put its earlier bytes over the later ones: another tgfs writer
# first commits a file's pending replacement. With trigger=0 the file is not renamed.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo old | tee hosts/sim{0,1}/file > /dev/null
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
name=$( ((trigger)) && echo renamed || echo file)
run_command python3 - "$name" << 'END'
import os, sys
directory = "mnt/nodes/@all/files/data/"
descriptor = os.open(directory + "file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
os.write(descriptor, b"earlier content\n")
if sys.argv[1] != "file":
    os.rename(directory + "file", directory + sys.argv[1])
with open(directory + sys.argv[1], "w") as file:
    file.write("later\n")
os.close(descriptor)
END
expect_status 0
expect_equal contents 'later later' "$(cat hosts/sim{0,1}/"$name" | xargs)"
