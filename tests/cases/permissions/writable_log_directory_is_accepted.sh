#!/bin/bash
# An existing session directory of mode 0755 has a subdirectory `logs` that the user's group can write. `tgfs up` checks
# only the session directory, and opens the logs without O_NOFOLLOW. It follows the symbolic link that another member of
# the group has made there, and appends to a private file of the session's user. Expected: a directory that another user
# can write is refused. A refusal and a log in memory are both accepted.
# user: root
# expected_failure: strict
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
