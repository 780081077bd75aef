# Group size truncates report

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `tail` on a read-write descriptor of a group printed only the start of a failed write's report.

**Cause.** `SEEK_END` gives a writer the members' size, which `tail` takes for that of the report.

**Fix.** Between a failed write and the read of its report, no write can follow, so `SEEK_END` fails with `ESPIPE` and `tail`
reads to the end. At other times the seek does not show whether a read or a write follows, so `tail` can still cut a result.

**Test.** `tests/cases/file_writes/group_size_truncates_report.sh`.
