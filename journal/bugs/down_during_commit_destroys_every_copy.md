# Down during commit destroys every copy

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** `tgfs down` during a slow commit left 0.5 of 60 MiB on every member.

**Cause.** The commit emptied even an identical file, and nothing waited for it.

**Fix.** Equal bytes are not written. The front end waits for a running commit, and so does a node server's exit. See [staged
writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/down_during_commit_destroys_every_copy.sh`.
