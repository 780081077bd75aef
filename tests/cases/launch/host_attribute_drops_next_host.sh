#!/bin/bash
# In `--hosts 'cn1 slots=4,cn2 slots=4'`, the comma ends the attribute's value, so both hosts are contacted.
. "$CASE_COMMON"
trigger=1
use_mock_ssh
separator=', '
if ((trigger)); then separator=,; fi
start_session --hosts "cn1 slots=4${separator}cn2 slots=4" --network 127.0.0.0/8
expect_equal 'contacted hosts' 'cn1 cn2' "$(list_contacted_hosts)"
