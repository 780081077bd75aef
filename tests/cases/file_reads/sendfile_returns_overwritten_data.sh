#!/bin/bash
# A confirmed write replaces the bytes of an exported file between two sendfile calls of one descriptor. The second
# call copies the new bytes.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir work
printf old > work/data
start_mounted_session --export work=work:rw
run_command python3 -c 'import os, sys, time
path = "mnt/nodes/login/files/work/data"
source = os.open(path, os.O_RDONLY)
if sys.argv[1] == "1":
    os.sendfile(os.open("first_copy", os.O_WRONLY | os.O_CREAT), source, 0, 3)
os.write(os.open(path, os.O_WRONLY), b"new")
time.sleep(1)
os.sendfile(os.open("second_copy", os.O_WRONLY | os.O_CREAT), source, 0, 3)' $trigger
expect_equal 'second copy' new "$(< second_copy)"
