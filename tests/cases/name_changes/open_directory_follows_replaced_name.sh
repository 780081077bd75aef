#!/bin/bash
# `rm -r` holds a directory of the mount open, and removes its files with unlinkat. Meanwhile `tgfs mv` moves that
# directory away and gives its name to a new one. The descriptor must not remove the new directory's files: an open pins
# its file across a rename, and open directories stay valid. ESTALE is correct too. With trigger=0 the renames go
# through the descriptor's mount path.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p export/{output,output.new}
echo old > export/output/result
echo new > export/output.new/result
start_mounted_session --simulate 1 --export "data=$PWD/export:rw,unlink"
run_command python3 - $trigger << 'END'
import contextlib, os, subprocess, sys
root = "mnt/nodes/sim0/files/data/"
directory = os.open(root + "output", os.O_RDONLY | os.O_DIRECTORY)
names = os.listdir(directory)
command, prefix = (["tgfs", "mv"], "data/") if sys.argv[1] == "1" else (["mv"], root)
for source, destination in ("output", "output.old"), ("output.new", "output"):
    subprocess.run([*command, prefix + source, prefix + destination], check=True)
for name in names:
    with contextlib.suppress(OSError):
        os.unlink(name, dir_fd=directory)
END
expect_status 0
expect_equal "the new directory's file" new "$(cat export/output/result 2>&1)"
