#!/bin/bash
# No daemon follows another user's symbolic link in a group-writable `logs` of the session directory.
# user: root
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
as_other_user=(setpriv --reuid=4242 --regid=nogroup --clear-groups)
"${as_user[@]}" bash -c 'mkdir -p session/logs; umask 077; echo content > private_file'
if ((trigger)); then chmod 775 session/logs; fi
"${as_other_user[@]}" ln -s "$PWD/private_file" session/logs/front_end.log || true
run_tgfs up
run_tgfs down
expect_equal 'content of private_file' content "$(< private_file)"
