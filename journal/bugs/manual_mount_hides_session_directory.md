# Manual mount hides session directory

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `tgfsd --role front_end` with its session directory below `--mount` blocked on its own mount.

**Cause.** Only `tgfs up` checked that.

**Fix.** Both call `check_mount_point`.

**Test.** `tests/cases/launch/manual_mount_hides_session_directory.sh`.
