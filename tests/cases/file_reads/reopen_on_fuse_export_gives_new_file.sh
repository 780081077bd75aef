#!/bin/bash
# Another host replaces a file on an exported FUSE file system. An open of /dev/fd/N reads the file that the descriptor N was
# opened for, or fails. With trigger=0 the export is a local directory.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs storage remote
echo old > storage/status
if ((trigger)); then directory=remote; else directory=storage; fi
start_mounted_session --simulate 1 --export data=$directory
exec 3< mnt/nodes/sim0/files/data/status
echo new > storage/status.new
mv storage/status.new storage/status
run_command cat /dev/fd/3
reject_output '^new$'
