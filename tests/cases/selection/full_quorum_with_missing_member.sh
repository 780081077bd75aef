#!/bin/bash
# `quorum=100%` refuses a write if a named node lacks the directory, or a named PID does not exist. With trigger=0
# nothing is absent.
trigger=1
. "$CASE_COMMON"
for node in sim{0..3}; do
  mkdir -p "hosts/$node/app"
  echo old > "hosts/$node/app/app.conf"
done
pids=1000,1001
if ((trigger)); then
  rm -r hosts/sim3/app
  pids+=,5000
fi
start_session --simulate 4 --export 'etc=hosts/{node}:rw'

partial_writes=()
run_tgfs write 'nodes/@sim[0-3]:quorum=100%/files/etc/app/app.conf' new
((exit_status == 0)) || [[ $(< hosts/sim0/app/app.conf) == old ]] || partial_writes+=(app.conf)
run_tgfs write "nodes/sim0/proc/@$pids:quorum=100%/ctl" stop
((exit_status == 0)) || [[ -z $(tgfs read nodes/sim0/proc/1000/history) ]] || partial_writes+=(ctl)
expect_equal 'writes that quorum=100% admitted although a member is missing' '' "${partial_writes[*]}"
