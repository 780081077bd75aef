# Session path of other user

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `--session LINK/.` bypassed the check of the link's owner. Under umask 0, new parent directories had mode
0777.

**Cause.** Only the last component was checked, and parents got the default mode.

**Fix.** Each component and link target is checked, and parents get mode 0700.

**Test.** `tests/cases/permissions/session_path_of_other_user.sh`.
