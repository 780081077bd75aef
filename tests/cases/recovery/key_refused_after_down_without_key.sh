#!/bin/bash
# A front end that read its key from standard input has crashed, so `tgfs down` lacks the key and keeps the state.
# `tgfs up --key-file` must still accept that key, as it does without the `down`, so that the session can end.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
(umask 077; printf '%064d\n' 7 > key)
start_job 1 sleep 600
wait_until_idle
run_command sh -c 'tgfsd --role front_end --listen 127.0.0.1:7000 --key-file - --detach < key'
run_command tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file key --detach
run_tgfs status --wait 20s
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)"
((!trigger)) || run_tgfs down
run_tgfs up --key-file key
run_tgfs down
poll_until 3 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after down: $output"
