# Group read after interrupt returns report

**Found by** an independent tester (a model), on fefe657.

**Symptom.** After Ctrl-C in `Group.write`, `Group.read` could return the write's report.

**Cause.** The write counted as finished before it had read its report.

**Fix.** It does so only afterward.

**Test.** `tests/cases/file_writes/group_read_after_interrupt_returns_report.sh`.
