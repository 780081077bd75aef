# Locked source of copy is emptied

**Found by** an independent tester (a model), in a review of 6a183d0.

**Symptom.** A program that locked a member and copied it to the group emptied all members.

**Cause.** The first fix of lock_of_member_refuses_redirection.md took no descriptor with an exclusive `flock` for a source.

**Fix.** Only the lock of a running `flock` command exempts a descriptor.

**Test.** `tests/cases/file_writes/locked_source_of_copy_is_emptied.sh`.
