#!/bin/bash
# Ranks 1-3 stay stopped, and /tmp fills. Rank 0 is stopped and resumed until a `stop` fails with ENOSPC. After /tmp has space
# again, two sessions take overlapping leases on rank 0, and it runs after both releases. With trigger=0 /tmp does not fill.
# user: root
. "$CASE_COMMON"
trigger=1
mount -t tmpfs tmpfs /mnt
mkdir /mnt/tmp
mount -t tmpfs -o size=16m tmpfs /mnt/tmp
mkdir /mnt/tmp/.suite /mnt/tmp/case
mount --rbind /tmp/.suite /mnt/tmp/.suite
mount --rbind /mnt/tmp /tmp
cd /tmp/case
export TGFS_SESSION=/mnt/first
start_job 4 sleep 600
start_session
TGFS_SESSION=/mnt/second start_session
tgfs write jobs/job/@1-3/ctl stop
((!trigger)) || head -c 17M /dev/zero > /tmp/filler || true
for ((index = 0; index < 180; index++)); do
  tgfs write jobs/job/@0/ctl stop > /mnt/report || break
  tgfs write jobs/job/@0/ctl resume > /dev/null
done
cat /mnt/report
rm -f /tmp/filler
tgfs write jobs/job/@0/ctl resume
wait_until has_states S "${rank_pids[0]}"
for command in 'stop_for 1h' release; do
  tgfs write jobs/job/@0/ctl "$command"
  TGFS_SESSION=/mnt/second tgfs write jobs/job/@0/ctl "$command"
done
poll_until 2 has_states S "${rank_pids[0]}" || fail_case 'rank 0 stays stopped without a holder'
