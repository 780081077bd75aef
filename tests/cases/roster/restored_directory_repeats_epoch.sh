#!/bin/bash
# A front end whose directory is restored from a copy starts with its predecessor's epoch. A read still returns the
# content of its own file.
. "$CASE_COMMON"
trigger=1

mkdir data
echo 'first content' > data/first
echo 'second content' > data/second
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
start_front_end() {
  tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach
  front_end_pid=$(get_daemon_pid front_end)
}
kill_front_end() { kill -KILL "$front_end_pid"; sleep 0.3; }
start_front_end
tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file key --export "data=$PWD/data" --detach
tgfs status --wait 10s > /dev/null
kill_front_end
cp -a "$TGFS_SESSION" backup

start_front_end
tgfs status --wait 10s > /dev/null
tgfs read nodes/@all/files/data/first
kill_front_end
if ((trigger)); then rm -r "$TGFS_SESSION"; cp -a backup "$TGFS_SESSION"; fi

start_front_end
tgfs status --wait 20s > /dev/null
has_complete_result() { run_tgfs read nodes/@all/files/data/second; has_output '^complete'; }
poll_until 20 has_complete_result || true
expect_output 'second content'
