#!/bin/bash
# Both nodes have the export, but sim1's directory is missing, as if its disk were not mounted yet. `cp` to `@all` on
# the mount must be refused, and not succeed without that node. With trigger=0 the export's directory exists and a
# subdirectory is missing.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim0/etc
((trigger)) || mkdir hosts/sim1
echo 'threads = 8' > app.conf
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
expect_equal "setup: sim1's exports" data "$(ls mnt/nodes/sim1/files)"
run_command cp app.conf mnt/nodes/@all/files/data/etc/app.conf
((exit_status != 0)) || [[ -e hosts/sim1/etc/app.conf ]] || fail_case "cp exited with 0 without sim1; its report: $(< mnt/results/last)"
