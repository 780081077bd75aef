# Echo succeeds after failed commit

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** `echo >> GROUP` exited with 0 although a member's disk was full.

**Cause.** The error came at the close, which Bash ignores.

**Fix.** The append is applied in `write`. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/echo_succeeds_after_failed_commit.sh`.
