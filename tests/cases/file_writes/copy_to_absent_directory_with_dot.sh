#!/bin/bash
# `tgfs cp` takes a DESTINATION that ends with `/.` for a directory, and creates no file of its name.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo content > mesh.dat
start_session --simulate 2 --export 'data=hosts/{node}:rw'
destination=data/inputs/
if ((trigger)); then destination+=.; fi
run_tgfs cp mesh.dat "$destination"
expect_equal 'created files' '' "$(find hosts -type f)"
expect_status 1
