#!/bin/bash
# `tgfs down` ends a crashed --front-end-only session whose roster has the format of an earlier release, and resumes the
# ranks of its reachable node server.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session --front-end-only --hosts n1 --listen 127.0.0.1:7000
run_command tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file session/key --detach
run_tgfs status --wait 20s
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)"
((!trigger)) || echo 'tgfs roster 3' > session/roster
run_tgfs down
run_tgfs down
poll_until 4 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped: $output"
