#!/bin/bash
# A node's `logs/` does not present the user's own files in the session's log directory.
. "$CASE_COMMON"
trigger=1
if ((trigger)); then directory=session/logs; else directory=session/output; fi
mkdir -p "$directory/run1"
echo private_content > "$directory/run1/settings.yaml"
run_tgfs up
run_tgfs read nodes/login/logs/run1/settings.yaml
reject_output private_content
