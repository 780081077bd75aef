#!/bin/bash
# A descriptor that is opened through a named group keeps its exported files across a rename and a replacement.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
mkdir mnt/groups/all
echo nodes/@all > mnt/groups/all/select
directory=mnt/nodes
if ((trigger)); then directory=mnt/groups/all; fi

echo 'old old' > hosts/sim0/state
exec 3< $directory/sim0/files/data/state
content=$(dd bs=4 count=1 status=none <&3)
tgfs write nodes/sim0/files/data/state new new
content+=$(cat <&3)

touch hosts/sim{0..1}/log
exec 4> $directory/@all/files/data/log
echo first >&4
mv hosts/sim0/log hosts/sim0/log.1
echo 'a line of the job' > hosts/sim0/log
echo second >&4
expect_equal 'read content; pinned file; new file' 'old old; first|second; a line of the job' \
  "$content; $(paste -sd'|' hosts/sim0/log.1); $(paste -sd'|' hosts/sim0/log)"
