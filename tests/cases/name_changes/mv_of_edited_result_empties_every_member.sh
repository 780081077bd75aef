#!/bin/bash
# The usual edit, `sed SCRIPT F > TEMPORARY && mv TEMPORARY F`, on a group in an export with `unlink`. It is refused
# because the text is a merged result, and every member must then keep its content. With trigger=0 cp takes the place of
# mv.
# user: root
. "$CASE_COMMON"
trigger=1
for node in sim{0,1}; do mkdir -p hosts/$node; echo "name = $node" > hosts/$node/app.conf; done
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw,unlink'
group=mnt/nodes/@all/files/data/app.conf
run_command bash -c "sed s/name/host/ $group > edited && $( ((trigger)) && echo mv || echo cp) edited $group"
expect_equal "contents after exit status $exit_status" 'name = sim0 name = sim1' "$(cat hosts/sim{0,1}/app.conf 2>&1 | xargs)"
