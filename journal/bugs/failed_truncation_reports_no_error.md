# Failed truncation reports no error

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** An open with `O_TRUNC` and its close succeeded although a node had crashed between them.

**Cause.** The first close checked nothing.

**Fix.** It fails if the roster has a member's node as down or suspect. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/failed_truncation_reports_no_error.sh`.
