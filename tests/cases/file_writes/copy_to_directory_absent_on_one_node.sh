#!/bin/bash
# `tgfs cp` takes DESTINATION for a directory if any node has that directory.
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
