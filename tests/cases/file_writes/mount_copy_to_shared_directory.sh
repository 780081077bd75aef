#!/bin/bash
# `cp` on the mount creates a file in a directory that all nodes share.
# user: root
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
