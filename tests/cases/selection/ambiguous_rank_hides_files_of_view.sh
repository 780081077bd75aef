#!/bin/bash
# A view merges an export with a rank that two processes on n1 claim. A read through a named group of the view names n1 or has
# its file. With trigger=0 the read selects all members.
# user: root
trigger=1
. "$CASE_COMMON"
start_hosts n1 n2
for duration in 601 602; do
  ./mock_ssh n1 "env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 sleep $duration & wait" &
  wait_until pgrep -fx "sleep $duration"
done
mkdir -p data/logs
echo started > data/logs/log
printf '[[views.debug]]\nsubtree = "%s"\n' files/data jobs/job/0 > views.toml
start_session --hosts n1,n2 --listen 127.0.0.1 --views views.toml --export "data=$PWD/data"
run_tgfs mkdir groups/logs
run_tgfs write groups/logs/select views/debug/@logs
selector=@all
((!trigger)) || selector=@logs
run_tgfs read "groups/logs/$selector/log"
expect_output n1
