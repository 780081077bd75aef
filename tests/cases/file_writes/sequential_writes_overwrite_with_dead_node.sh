#!/bin/bash
# A member that is `ok` for sequential writes has all of them, also if another node has died.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..2}
start_mounted_session --simulate 3 --export 'data=hosts/{node}:rw'
exec 3<> mnt/nodes/@all:format=json/files/data/file
if ((trigger)); then kill_daemon sim2; fi
touch confirmed
for number in 1 2 3; do
  echo "line $number" >&3 || true
  report=$(cat <&3)
  if [[ $report == *'"ok": "sim[0-'* && $report != *'"filter"'* ]]; then echo "line $number" >> confirmed; fi
done
expect_equal 'content on sim0' "$(paste -sd'|' confirmed)" "$(paste -sd'|' hosts/sim0/file)"
