#!/bin/bash
# Pods share /tmp, as through a hostPath volume, and each has its own PID namespace, so their shells have equal PIDs.
# The copy of the programs must give each a node server. With trigger=0 one pod has received the programs before.
. "$CASE_COMMON"
trigger=1
use_mock_ssh
if ((!trigger)); then
  start_session --hosts pod0 --launcher-command "$PWD/mock_ssh {host}" --copy-programs --listen 127.0.0.1
  run_tgfs down
fi
run_tgfs up --hosts 'pod[0-5]' --launcher-command "$PWD/mock_ssh {host}" --copy-programs --listen 127.0.0.1
expect_status 0
