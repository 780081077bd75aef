#!/bin/bash
# In the host file line `NAME 0`, the number is a slot count.
. "$CASE_COMMON"
trigger=1
use_mock_ssh
printf 'cn01 %s\ncn02 4\n' $((trigger ? 0 : 1)) > hostfile
run_tgfs up --hostfile hostfile --network 127.0.0.0/8 --timeout 40s
expect_status '0|1'
expect_equal 'contacted hosts other than cn01 and cn02' '' "$(sed '/^cn0[12]$/d' contacted_hosts)"
