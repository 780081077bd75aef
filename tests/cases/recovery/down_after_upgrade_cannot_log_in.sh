#!/bin/bash
# The node server of a stopped rank was killed, and the saved path on its host has an earlier release. `tgfs down` names
# the cause of a failed login, and resumes the rank once the host is reachable.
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
kill_daemon n1
((!trigger)) || printf '#!/bin/sh\necho tgfs-agent version 0.3.0\nread -r request\n' > old_tgfs
sed -i '2i [[ ! -e /tmp/case/is_offline ]] || { echo Connection refused; exit 255; }' mock_ssh
touch is_offline
run_tgfs down
expect_status 3
expect_output 'n1: Connection refused'
rm is_offline
run_tgfs down
expect_equal 'state of the rank after down' S "$(get_settled_states "${rank_pids[0]}")"
