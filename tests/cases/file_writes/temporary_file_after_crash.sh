#!/bin/bash
# A node server crashes during a replacement on a file system without O_TMPFILE. bindfs stands for NFS. No temporary
# file outlasts its restart and `down`.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs -f storage remote &
wait_until mountpoint -q remote
start_session --simulate 1 --export "data=$PWD/remote:rw"
python3 -c 'import os, time, tgfs
with tgfs.Session() as session, session.open("nodes/@all/upload/data/copy", os.O_RDWR | os.O_CREAT) as upload:
    upload.write(b"1000000\n" + bytes(400000))
    open("has_started", "w").close()
    time.sleep(60)' &
wait_until test -e has_started
if ((trigger)); then kill_daemon sim0; tgfs sim start sim0; fi
run_tgfs write nodes/@all/files/data/copy new
expect_status 0
run_tgfs down
sleep 1
expect_equal 'temporary files' '' "$(find storage -type f ! -name copy -printf '%f (%s bytes)')"
