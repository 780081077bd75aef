#!/bin/bash
# `tgfs down` commits what a program has appended to a group that it keeps open. With trigger=0 the program calls fsync.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
python3 - $trigger << 'END' &
import os, pathlib, signal, sys
descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
os.write(descriptor, b"line\n")
if sys.argv[1] == "0":
    os.fsync(descriptor)
pathlib.Path("written").touch()
signal.pause()
END
wait_until has_files 1 written
run_tgfs down
expect_status 0
expect_equal contents 'line line' "$(cat hosts/sim{0,1}/log | xargs)"
