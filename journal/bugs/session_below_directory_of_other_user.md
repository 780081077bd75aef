# Session below directory of other user

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The owner of a parent directory renames the session directory. `down` then does nothing, and the rank stays
stopped.

**Cause.** `runtime/session/session_directory.cpp` checks only the last path component.

**Fix.** `check_private_directory` checks the owner and mode of each directory and link on the path, which also covers
`--session LINK/.`. New parents have mode 0700, and the front end checks the owner and mode of `key_grants`. Cost: a
session below a shared project directory without the sticky bit is refused.

**Test.** `tests/cases/permissions/session_below_directory_of_other_user.sh`.
