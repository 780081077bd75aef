#!/bin/bash
# Without a front end and with an empty roster, `tgfs down` resumes the rank of a node server that was started by hand.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
start_job 1 sleep 600
wait_until_idle
start_session --front-end-only --hosts n1 --listen 127.0.0.1:7000
tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file "$TGFS_SESSION/key" --detach
tgfs status --wait 30s > /dev/null
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)"
: > "$TGFS_SESSION/roster"
run_tgfs down
poll_until 5 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after: $output"
