#!/bin/bash
# With Ansible's range `cn[01:03]`, `up` starts all three hosts or refuses the line. `:03` is no slot count.
. "$CASE_COMMON"
trigger=1
use_mock_ssh
if ((trigger)); then echo 'cn[01:03]'; else echo 'cn[01-03]'; fi > hostfile
run_tgfs up --hostfile hostfile --network 127.0.0.0/8
if ((exit_status != 0)) && [[ ! -s contacted_hosts ]]; then exit 0; fi
expect_equal 'contacted hosts' 'cn01 cn02 cn03' "$(list_contacted_hosts)"
