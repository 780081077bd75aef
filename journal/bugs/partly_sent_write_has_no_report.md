# Partly sent write has no report

**Found by** an independent tester (a model), on e07e751.

**Symptom.** If a full budget refused a later part of a write, the next read was a `complete` result instead of a report.

**Cause.** That failure stored no report.

**Fix.** An empty last part collects the report. If that is refused too, reads of the descriptor fail.

**Test.** `tests/cases/file_writes/partly_sent_write_has_no_report.sh`.
