#!/bin/bash
# A rank that two hosts have claimed stays ambiguous while one is silent, also after a read with `where`.
# user: root
# packages: procps
. "$CASE_COMMON"
trigger=1
start_hosts n1 n2
./mock_ssh n1 'PMI_JOBID=job PMI_RANK=0 PMI_SIZE=2 exec sleep 601' &
./mock_ssh n1 'PMI_JOBID=job PMI_RANK=1 PMI_SIZE=2 exec sleep 602' &
./mock_ssh n2 'PMI_JOBID=job PMI_RANK=0 PMI_SIZE=2 exec sleep 603' &
wait_until_idle
start_session --hosts n1,n2 --network 127.0.0.0/8
run_tgfs read jobs/job/@all/stack
expect_output ENOTUNIQ
((!trigger)) || run_tgfs read jobs/job/@all:where=node=n1/stack
pgrep -f '^[^ ]*tgfsd .*--name=n2' | xargs kill -STOP
wait_until is_daemon_absent n2
run_tgfs write jobs/job/0/ctl stop
expect_equal 'state of the claimant on n1' S "$(get_settled_states "$(pgrep -xf 'sleep 601')")"
