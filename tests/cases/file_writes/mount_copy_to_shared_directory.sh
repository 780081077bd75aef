#!/bin/bash
# All nodes export one directory, as on a shared file system. `cp` creates a new file through the mount with O_EXCL. One
# node creates it and the others then get EEXIST, so `cp` reports "File exists" for a file that did not exist, and an
# empty file remains. Expected: the open of a group succeeds even if some members fail.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..3}
export_directory='hosts/{node}'
if ((trigger)); then export_directory=hosts/sim0; fi
echo content > mesh.dat
start_mounted_session --simulate 4 --export "data=$export_directory:rw"
run_command cp mesh.dat mnt/nodes/@all/files/data/mesh.dat
# A refusal that creates no file is also correct.
if ((exit_status != 0)) && [[ ! -e hosts/sim0/mesh.dat ]]; then exit 0; fi
expect_equal "content of the destination after <$output>" content "$(cat hosts/sim0/mesh.dat)"
