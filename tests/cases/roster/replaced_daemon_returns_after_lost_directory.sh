#!/bin/bash
# A hung node server is replaced by one with another disk, which confirms a write. The front end then restarts without
# its session directory, and the hung server recovers. It does not take its name back and serve the old content.
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
mkdir first_host second_host
echo old | tee first_host/file > second_host/file
start_front_end() { tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach; }
# Each node server has its own user namespace, as on its own host.
start_node() {
  unshare --map-current-user tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file key --export "data=$PWD/$1:rw" --detach
  tgfs status --wait 10s > /dev/null
}
start_front_end
start_node first_host
old_pid=$(get_daemon_pid n1)
pause_daemon n1
start_node second_host
new_pid=$(get_daemon_pid n1)
run_tgfs write nodes/@all/files/data/file new
expect_status 0
sleep 0.5
kill -STOP "$new_pid"  # Below a relay, it would join 8 s later without this pause.
kill -KILL "$(get_daemon_pid front_end)"
((!trigger)) || rm -r "$TGFS_SESSION"
sleep 0.3
start_front_end
kill -CONT "$old_pid"
deadline=$((SECONDS + 12))
while ((SECONDS < deadline)) && [[ -e /proc/$old_pid ]]; do
  run_tgfs read nodes/@all:timeout=500ms/files/data/file
  reject_output '^ *old$'
  sleep 0.5
done
