# Tail after first line cuts report

**Found by** an independent tester (a model), in a review of 3ed57af.

**Symptom.** After a shell's `read` of a report's first line, `tail` cuts the rest.

**Cause.** The first read permits writes again, and with them [`SEEK_END`](group_size_truncates_report.md).

**Fix.** None was attempted. A writer may seek to the end after one read of its report.

**Test.** `tests/cases/file_writes/tail_after_first_line_cuts_report.sh`, an expected failure.
