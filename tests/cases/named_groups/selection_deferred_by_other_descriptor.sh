#!/bin/bash
# A process has `select` open for reading, and writes a selection without a newline through another descriptor. The
# last close of that descriptor reports that nothing matches. Without the trigger, it has no other descriptor.
# user: root
. "$CASE_COMMON"
trigger=1
start_mounted_session --simulate 2
mkdir mnt/groups/hang
run_command python3 - "$trigger" << 'END'
import sys
reader = open("mnt/groups/hang/select") if sys.argv[1] == "1" else None
with open("mnt/groups/hang/select", "w") as file: file.write("jobs/absent/@all")
END
expect_output FileNotFoundError
