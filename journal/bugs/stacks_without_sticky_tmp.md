# Stacks without sticky tmp

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** With a `/tmp` of mode 0777, `tgfs stacks` without a session always failed.

**Cause.** The temporary session was always in `/tmp`, where another user could then rename it.

**Fix.** It is in the first of `/tmp`, `$TMPDIR`, `/var/tmp` and `/dev/shm` that gives a private directory.

**Test.** `tests/cases/launch/stacks_without_sticky_tmp.sh`.
