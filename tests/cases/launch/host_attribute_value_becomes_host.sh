#!/bin/bash
# In a host file, the words of an attribute's comma-separated value are not hosts. With trigger=0 it has one word.
. "$CASE_COMMON"
trigger=1
use_mock_ssh
value=gpu
((!trigger)) || value=gpu,ib
echo "n1 slots=4 features=$value" > hosts
run_tgfs up --hostfile hosts --network 127.0.0.0/8
expect_equal 'contacted hosts' n1 "$(list_contacted_hosts)"
