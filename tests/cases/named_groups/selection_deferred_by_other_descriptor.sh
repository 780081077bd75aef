#!/bin/bash
# A process has `select` open for reading, and writes a selection without a newline through another descriptor. The selection
# is in effect right after the last close of that descriptor. One that matches nothing selects nothing, and its cause is in the
# log. Without the trigger, the process has no other descriptor.
# user: root
. "$CASE_COMMON"
trigger=1
start_mounted_session --simulate 2
mkdir mnt/groups/hang
run_command python3 - "$trigger" << 'END'
import sys
reader = open("mnt/groups/hang/select") if sys.argv[1] == "1" else None
with open("mnt/groups/hang/select", "w") as file: file.write("jobs/absent/@all")
assert open("mnt/groups/hang/select").read() == ""
with open("mnt/groups/hang/select", "w") as file: file.write("jobs/sim/@3")
print(open("mnt/groups/hang/members").read())
END
expect_output '^3$'
run_command cat mnt/log
expect_output 'last close of /groups/hang/select failed: .*absent'
