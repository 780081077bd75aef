#!/bin/bash
# A directory that has had a session is checked again for the user's own `key`, which `tgfs down` never deletes.
. "$CASE_COMMON"
trigger=1
mkdir -m 700 "$TGFS_SESSION"
if ((trigger)); then start_session; run_tgfs down; fi
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > "$TGFS_SESSION/key")
run_tgfs up --key-file "$TGFS_SESSION/key"
run_tgfs down
[[ -e $TGFS_SESSION/key ]] || fail_case "the user's file 'key' was deleted"
