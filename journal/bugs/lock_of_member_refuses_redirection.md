# Lock of member refuses redirection

**Found by** an independent tester (a model), on fefe657.

**Symptom.** Under `flock MEMBER`, `>` to a group failed with `EBUSY`.

**Cause.** The inherited descriptor of the lock counted as the unread source of a copy.

**Fix.** A descriptor whose exclusive lock belongs to a running `flock` command is no source.
One that was only read with `pread` still counts, because its
position is 0.

**Test.** `tests/cases/file_writes/lock_of_member_refuses_redirection.sh`.
