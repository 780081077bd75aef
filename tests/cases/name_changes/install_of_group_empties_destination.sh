#!/bin/bash
# `install GROUP/new GROUP/app.conf` in an export with `unlink`. Each member must end with its old or its new content.
# With trigger=0 the source is a local file.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo new | tee hosts/sim{0,1}/new new > /dev/null
echo old | tee hosts/sim{0,1}/app.conf > /dev/null
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw,unlink'
directory=mnt/nodes/@all/files/data
run_command install -m 644 "$( ((trigger)) && echo $directory/new || echo new)" $directory/app.conf
expected=$( ((exit_status == 0)) && echo new || echo old)
expect_equal "contents after exit status $exit_status" "$expected $expected" "$(cat hosts/sim{0,1}/app.conf 2>&1 | xargs)"
