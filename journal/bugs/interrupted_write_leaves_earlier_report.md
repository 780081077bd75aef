# Interrupted write leaves earlier report

**Found by** a tester of the fixes (a model), after d363fa96.

**Symptom.** After a client was killed during a write, `results/last` was its earlier report until the deadline.

**Cause.** The write had no report yet.

**Fix.** The end of a connection with a pending write hides `results/last` until that report exists.

**Test.** `tests/cases/reports/interrupted_write_leaves_earlier_report.sh`.
