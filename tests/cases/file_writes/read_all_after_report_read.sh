#!/bin/bash
# tgfs_read_all returns the whole report, also after a tgfs_read of its start.
. "$CASE_COMMON"
trigger=1
start_session --simulate 4
run_command python3 -c 'import os, sys, tgfs
with tgfs.Session() as session, session.open_file("jobs/sim/@0-3/ctl", os.O_RDWR) as control:
    control.write_bytes(b"resume")
    if sys.argv[1] == "1":
        control.read_range(0, 8)
    print(control.read_bytes().decode())' $trigger
expect_output '^complete: 4 of 4'
