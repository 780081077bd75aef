#!/bin/bash
# A named group of a view's ranks is selected while one node is down, and a second node dies after the `stop`.
# `echo resume >` on the mount still reaches the ranks of the live nodes, as it does for a group of `jobs/`.
# user: root
. "$CASE_COMMON"
trigger=1
printf '[views.ranks]\nsubtree = "jobs/sim"\n' > views.toml
start_mounted_session --simulate 4 --ranks-per-node 1 --views views.toml
kill_daemon sim3
directory=jobs/sim
((!trigger)) || directory=views/ranks
run_tgfs mkdir groups/hang
run_tgfs write groups/hang/select "$directory/@all"
run_tgfs write groups/hang/@all/ctl stop
kill_daemon sim2
run_command bash -c 'echo resume > mnt/groups/hang/@all/ctl'
run_tgfs read jobs/sim/@0-1:field=state/status
reject_output stopped
