#!/bin/bash
# An ssh session has stopped a rank, and its daemons are dead. Its roster and the program on its hosts are those of an
# earlier release. `tgfs down` resumes the rank.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
printf '#!/bin/sh\nexec %s "$@"\n' "$(command -v tgfs)" > old_tgfs
chmod +x old_tgfs
start_job 1 sleep 600
wait_until_idle
start_session --hosts n1 --network 127.0.0.0/8 --remote-tgfs "$PWD/old_tgfs"
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)" "$(get_daemon_pid n1)"
if ((trigger)); then
  echo 'tgfs roster 3' > session/roster
  rm -f session/launch_record
  printf '#!/bin/sh\necho tgfs-agent version 0.3.0\nread -r request\n' > old_tgfs
fi
run_tgfs down
expect_equal 'state of the rank after down' S "$(get_states "${rank_pids[0]}")"
