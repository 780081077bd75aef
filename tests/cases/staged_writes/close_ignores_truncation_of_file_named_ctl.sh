#!/bin/bash
# A library opens an exported file with the name `ctl` with O_TRUNC, and closes it. A close without a write empties or
# creates each file. The close succeeds, and the file keeps its content.
# With trigger=0 the file has another name.
trigger=1
. "$CASE_COMMON"
name=control
if ((trigger)); then name=ctl; fi
mkdir data
echo old > "data/$name"
start_session --simulate 1 --export "data=$PWD/data:rw"
run_command python3 -c 'import os, sys, tgfs
tgfs.Session().open_file(sys.argv[1], os.O_WRONLY | os.O_TRUNC).close()' "nodes/sim0/files/data/$name"
((exit_status != 0)) || expect_equal 'content after the close' '' "$(< "data/$name")"
