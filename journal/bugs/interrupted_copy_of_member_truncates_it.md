# Interrupted copy of member truncates it

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A signal to `cp MEMBER GROUP` cut the source to the copied prefix.

**Cause.** The dying process's close committed.

**Fix.** A node refuses a strict prefix of a file with an unfinished reader, before any member commits. See [staged
writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/interrupted_copy_of_member_truncates_it.sh`.
