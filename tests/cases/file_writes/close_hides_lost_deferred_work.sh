#!/bin/bash
# The connection ends before the close of a file whose O_CREAT and O_TRUNC await that close. The close fails.
. "$CASE_COMMON"
trigger=1
mkdir work
start_session --export work=work:rw
run_command python3 -c 'import os, sys, tgfs
session = tgfs.Session()
file = session.open_file("nodes/@all/files/work/marker", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
if sys.argv[1] == "1":
    session.close()
file.close()' $trigger
[[ $exit_status != 0 || -e work/marker ]] || fail_case 'the close succeeded, but work/marker does not exist'
