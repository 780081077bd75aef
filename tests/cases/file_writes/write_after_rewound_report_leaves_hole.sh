#!/bin/bash
# A client writes a line to a group on the mount, seeks to 0, reads the report to its end and writes another line. As
# in a local file, the second line follows the first, or the write fails. With trigger=0 it does not seek.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $trigger << 'END'
import sys
with open("mnt/nodes/@all/files/data/file", "w+b", buffering=0) as group:
    for line in b"a first line that is longer than the report of its write\n", b"second line\n":
        group.write(line)
        if sys.argv[1] == "1": group.seek(0)
        group.read()
END
((exit_status != 0)) || expect_equal 'content on sim0' \
  'a first line that is longer than the report of its write|second line' "$(paste -sd'|' hosts/sim0/file)"
