#!/bin/bash
# The usual edit, `grep PATTERN F > TEMPORARY && cp TEMPORARY F`, on a group. No member may get lines of another one's
# file. With trigger=0 the pattern keeps the result's header, and the copy is refused.
# user: root
. "$CASE_COMMON"
trigger=1
for node in sim{0,1}; do mkdir -p hosts/$node; printf '# comment\nname = %s\n' $node > hosts/$node/app.conf; done
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
group=mnt/nodes/@all/files/data/app.conf
run_command bash -c "grep '$( ((trigger)) && echo '=' || echo .)' $group > edited && cp edited $group"
expect_equal "sim0's settings" 'name = sim0' "$(grep '=' hosts/sim0/app.conf | xargs)"
