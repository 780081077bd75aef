#!/bin/bash
# A program has a file of the mount open for reading. The node rotates it, and a private file gets its name. fchmod of
# the descriptor must change the pinned file or fail, and must not make the other file readable. With trigger=0 the
# private file gets another name.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo report > export/output
chmod 600 export/output
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
exec 3< mnt/nodes/sim0/files/data/output
mv export/output export/output.1
name=$( ((trigger)) && echo output || echo other)
(umask 077; echo private > "export/$name")
run_command python3 -c 'import os; os.fchmod(3, 0o644)'
expect_equal 'mode of the file that the program never opened' 600 "$(stat -c %a "export/$name")"
