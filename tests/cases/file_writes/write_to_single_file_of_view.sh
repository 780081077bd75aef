#!/bin/bash
# Only sim2 has a file of a writable view, and it can be read. `tgfs write` and `>` fail with EISDIR and the false
# message that every node has the file. Expected: only a file of several nodes is a directory.
# expected_failure: strict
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
