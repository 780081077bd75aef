#!/bin/bash
# A view's file that only one node has can be replaced.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..3}
echo old > hosts/sim2/settings
printf '[views.all]\nsubtree = "files/data"\n' > views.toml
start_session --simulate 4 --export 'data=hosts/{node}:rw' --views views.toml
run_tgfs read views/all/settings
expect_output '^old$'
if ((trigger)); then run_tgfs write views/all/settings new; else run_tgfs write views/all/settings/sim2 new; fi
expect_status 0
expect_equal 'files' hosts/sim2/settings:new "$(grep -H . hosts/*/settings)"
