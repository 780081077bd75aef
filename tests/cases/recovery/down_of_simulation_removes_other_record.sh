#!/bin/bash
# A simulation crashes, and a second session takes its key and address. `down` of the simulation keeps that session's record,
# so after a crash and the loss of its directory, a silent node makes results partial. trigger=0 omits the `down`.
# packages: procps
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
(umask 077; printf '%064d\n' 7 > key)
kill_and_wait() { kill -KILL "$@"; local pid; for pid; do wait_until test ! -e "/proc/$pid"; done; }
start_session --simulate 1 --key-file key --listen 127.0.0.1:7000
mapfile -t daemon_pids < <(pgrep tgfsd)
kill_and_wait "${daemon_pids[@]}"
export TGFS_SESSION=$PWD/second_session
start_session --front-end-only --hosts n1,n2 --key-file key --listen 127.0.0.1:7000
for name in n1 n2; do tgfsd --role node --name $name --join 127.0.0.1:7000 --key-file key --detach; done
tgfs status --wait 20s > /dev/null
wait_until_idle
((!trigger)) || tgfs down --session session
kill -STOP "$(get_daemon_pid n1)" "$(get_daemon_pid n2)"
kill_and_wait "$(get_daemon_pid front_end)"
rm -r second_session
run_tgfs up --key-file key --listen 127.0.0.1:7000
run_tgfs read nodes/@all/system/version
expect_output '^partial'
