#!/bin/bash
# The marker `.tgfs-session` outlives `tgfs down`, and turns the check for the user's own files off for good. In a
# directory that has had a session, `tgfs up --key-file DIR/key` is accepted, and `tgfs down` deletes the user's only
# copy of that key.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -m 700 "$TGFS_SESSION"
if ((trigger)); then start_session; run_tgfs down; fi
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > "$TGFS_SESSION/key")
run_tgfs up --key-file "$TGFS_SESSION/key"
run_tgfs down
[[ -e $TGFS_SESSION/key ]] || fail_case "the user's file 'key' was deleted"
