#!/bin/bash
# DESTINATION of `tgfs cp` has no trailing slash, and is a directory on three nodes and absent on the fourth. The three
# nodes fail with EISDIR and get no copy. The fourth is reported as the only success, and has a regular file with the
# directory's name. Breaks docs/tools.md, cp ("DESTINATION is a file or an existing directory").
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..3}/inputs
if ((trigger)); then rmdir hosts/sim3/inputs; fi
echo content > mesh.dat
start_session --simulate 4 --export 'data=hosts/{node}:rw'
run_tgfs cp mesh.dat data/inputs
# A refusal that changes no node is also correct.
if ((exit_status != 0)) && [[ -z $(find hosts -type f) ]]; then exit 0; fi
for node in sim{0..2}; do
  cmp -s mesh.dat "hosts/$node/inputs/mesh.dat" ||
    fail_case "expected hosts/$node/inputs/mesh.dat, got the files: $(find hosts -type f); output: $output"
done
