# Follower blocks truncation of log

**Found by** a tester of the fixes (a model), on e9b6406a.

**Symptom.** Beside `tail -f MEMBER`, `: > GROUP` exited with 0 and changed nothing.

**Cause.** A reader was unfinished until an empty read, which `tail` never makes, and the shell ignores the refusal at its close.

**Fix.** A read that reaches the size finishes a reader unless a replacement is pending. A descriptor without a write or `fstat` is never
refused. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/follower_blocks_truncation_of_log.sh`.
