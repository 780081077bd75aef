#!/bin/bash
# `tgfsd --role front_end --mount DIR` with the session directory below DIR exits with the cause, as `tgfs up` does,
# instead of waiting for its own mount.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir mnt
session_directory=session
if ((trigger)); then session_directory=mnt/session; fi
run_command timeout --signal=KILL 6 tgfsd --role front_end --session "$session_directory" --mount mnt --detach
expect_status "$trigger"
((!trigger)) || expect_output 'would hide the session directory'
