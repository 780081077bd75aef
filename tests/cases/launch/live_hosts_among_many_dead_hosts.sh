#!/bin/bash
# `tgfs up` reaches each live host among about 500 dead ones.
. "$CASE_COMMON"
trigger=1
use_mock_ssh
for index in {1..16}; do
  seq -f "offline$index-%g" $((trigger ? 31 : 15))
  echo "live$index"
done > hosts
run_tgfs up --hostfile hosts --network 127.0.0.0/8
expect_status 3
echo "contacted: $(list_contacted_hosts)"
expect_output ': 16 of [0-9]+ nodes up'
