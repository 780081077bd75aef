#!/bin/bash
# The session directory is an existing directory that already has the user's own `logs/`. Without any --export, the
# namespace presents that whole tree, not only the daemons' logs. Expected: a real directory is visible only if it is
# exported. A refusal of the directory is accepted.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
if ((trigger)); then directory=session/logs; else directory=session/output; fi
mkdir -p "$directory/run1"
echo private_content > "$directory/run1/settings.yaml"
run_tgfs up
run_tgfs read nodes/login/logs/run1/settings.yaml
reject_output private_content
