# Timed out removal deletes later copy

**Found by** the tester of the files (a model), on d55b0bcb.

**Symptom.** `tgfs rm -r` on slow storage went on after its timeout, and deleted a later, confirmed copy.

**Cause.** A call that had started had no deadline.

**Fix.** Each change of a name checks [the write's expiry](../write-expiry.md) before each system call.

**Test.** `tests/cases/late_writes/timed_out_removal_deletes_later_copy.sh`.
