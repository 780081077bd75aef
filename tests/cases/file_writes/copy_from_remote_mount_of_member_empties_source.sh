#!/bin/bash
# A node exports its local disk, which the login host also mounts (NFS, for which bindfs stands). A `cp` of a growing log
# from that mount to the group is refused, and the log keeps its lines. With trigger=0 nothing appends.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1} remote
bindfs hosts/sim0 remote
seq 1000 > hosts/sim0/log
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
if ((trigger)); then while :; do echo job; sleep 0.01; done >> hosts/sim0/log & fi
for _ in {1..20}; do
  run_command cp remote/log mnt/nodes/@all/files/data/log
  expect_equal "second line of the source after status $exit_status" 2 "$(sed -n 2p hosts/sim0/log)"
done
