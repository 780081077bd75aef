#!/bin/bash
# A launcher without a tree reaches a live host that follows more dead ones than it can try within `--timeout`.
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
run_tgfs up --hosts "offline[1-$((trigger ? 400 : 4))],live" --launcher-command "$TGFS_SSH_COMMAND {host}" \
  --network 127.0.0.0/8 --timeout 5s
expect_status 3
expect_output ': 1 of [0-9]+ nodes up'
reject_output 'not contacted'
