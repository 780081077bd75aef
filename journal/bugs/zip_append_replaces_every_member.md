# Zip append replaces every member

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** `ZipFile(GROUP, "a")` dropped every member's entries.

**Cause.** It answers a refused `r+` with `w+` and then `w`.

**Fix.** The mount refuses an `O_TRUNC` that is the thread's next open after a refused `O_RDWR` of that path. See [staged
writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/zip_append_replaces_every_member.sh`.
