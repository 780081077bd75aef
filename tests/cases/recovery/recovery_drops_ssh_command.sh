#!/bin/bash
# The session was started with TGFS_SSH_COMMAND. After a front-end crash, the same `tgfs up` runs in a shell without that
# variable. The session keeps its ssh command, so that `down` can resume the rank of a killed node server.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh same_host
mkdir bin
printf '#!/bin/sh\necho "Permission denied (publickey)."; exit 255\n' > bin/ssh
chmod +x bin/ssh
export PATH=$PWD/bin:$PATH
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)"
(
  ((!trigger)) || unset TGFS_SSH_COMMAND
  start_session --hosts n1 --network 127.0.0.0/8
)
kill_daemon n1
run_tgfs down
run_tgfs down
poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped: $output"
