#!/bin/bash
# Two sessions have one key and one port, at two addresses. Their node servers on one host have the same name, and
# neither ends the other.
. "$CASE_COMMON"
trigger=1
(umask 077; python3 -c 'import secrets; print(secrets.token_hex(32))' > key)
start_job 1 sleep 600
for index in 1 2; do
  address=127.0.0.$index:$((trigger ? 7000 : 7000 + index))
  tgfsd --role front_end --session "session$index" --listen "$address" --key-file key --detach
  tgfsd --role node --name n1 --join "$address" --key-file key --detach
  tgfs status --session "session$index" --wait 20s > /dev/null
  ((index == 2)) || tgfs write --session session1 jobs/job/@all/ctl stop
done
for index in 1 2; do
  run_tgfs read --session "session$index" jobs/job/@all/status
  expect_status 0
  expect_output 'state: stopped'
done
