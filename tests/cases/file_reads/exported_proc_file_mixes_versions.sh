#!/bin/bash
# An exported procfs file grows between two reads of one descriptor. The client gets one version, as from /proc
# itself.
# user: root
. "$CASE_COMMON"
trigger=1
start_mounted_session --export kernel=/proc
if ((trigger)); then directory=mnt/nodes/login/files/kernel; else directory=/proc; fi
run_command python3 -c 'import os, pathlib, sys
name_path = pathlib.Path("/proc/self/comm")
name_path.write_text("ab")
descriptor = os.open(f"{sys.argv[1]}/{os.getpid()}/comm", os.O_RDONLY)
content = os.read(descriptor, 4096)
name_path.write_text("longer_name")
print((content + os.read(descriptor, 4096)).decode())' $directory
expect_equal content ab "$output"
