#!/bin/bash
# A program whose standard output is a new file of `upload/` can write to /dev/stdout. With trigger=0 it uses the descriptor.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
start_mounted_session --simulate 1 --export data=export:rw
if ((trigger)); then printf '2\nab' > /dev/stdout; else printf '2\nab'; fi > mnt/nodes/sim0/upload/data/file
expect_equal 'content' ab "$(< export/file)"
