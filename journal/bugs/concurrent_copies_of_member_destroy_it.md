# Concurrent copies of member destroy it

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** Two concurrent `cp MEMBER GROUP` left a prefix on every member, and exited with 0.

**Cause.** The second open committed the first one's half-staged content, and truncated in place.

**Fix.** Each descriptor has its own stage, and a commit writes only bytes that differ. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/concurrent_copies_of_member_destroy_it.sh`.
