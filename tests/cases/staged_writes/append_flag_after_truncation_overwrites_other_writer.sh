#!/bin/bash
# A descriptor of a single file is opened with O_TRUNC, a job then appends a line, and the descriptor's first write has
# RWF_APPEND. Both lines must be in the file. With trigger=0 the descriptor has O_APPEND.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir export
: > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
run_command python3 - $trigger << 'END'
import os, sys
flags = os.O_WRONLY | os.O_TRUNC | (0 if sys.argv[1] == "1" else os.O_APPEND)
descriptor = os.open("mnt/nodes/sim0/files/data/log", flags)
with open("export/log", "a") as log:
    log.write("job\n")
os.pwritev(descriptor, [b"operator\n"], 0, os.RWF_APPEND)
os.close(descriptor)
END
((exit_status == 0)) || exit 0
check_known_issue expect_equal lines 'job operator' "$(xargs < export/log)"
