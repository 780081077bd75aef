#!/bin/bash
# A mount uses `--connect ssh://` over a link of 8 Mbit/s. One program reads a result of 8 MB, and another one then
# writes `resume`. A large read makes no other call wait, and `resume` never waits for a read. The responses queue
# behind the result on the mount's one stream, so the `resume` fails with ETIMEDOUT and the ranks stay stopped. With
# trigger=0 the large read uses a second mount, on the same kind of link.
# user: root
trigger=1
. "$CASE_COMMON"
mkdir data mnt other_mnt
head -c 9M /dev/urandom > data/dump
start_session --simulate 1 --ranks-per-node 2 --export "data=$PWD/data"
cat > client_ssh << 'END'
#!/usr/bin/python3
import os, subprocess, sys, time
command = subprocess.Popen(["sh", "-c", sys.argv[-1]], stdout=subprocess.PIPE)
while data := os.read(command.stdout.fileno(), 16384):
    time.sleep(len(data) / 1e6)
    sys.stdout.buffer.write(data)
    sys.stdout.flush()
END
chmod +x client_ssh
export TGFS_SSH_COMMAND=$PWD/client_ssh
for directory in mnt other_mnt; do tgfs --connect ssh://login mount "$directory"; done
tgfs write jobs/sim/@all/ctl stop
read_directory=other_mnt
if ((trigger)); then read_directory=mnt; fi
cat "$read_directory/nodes/@all:format=json:timeout=1m/files/data/dump" > /dev/null &
sleep 0.7
run_command bash -c 'echo resume > mnt/jobs/sim/@all:timeout=3s/ctl'
expect_status 0
