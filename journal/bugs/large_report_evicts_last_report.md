# Large report evicts last report

**Found by** the tester of the limits (a model), on d55b0bcb.

**Symptom.** Four large reports evicted all others, and a script then read another session's report from `results/last`.

**Cause.** Eviction went by age alone, and a session without a report got any client's.

**Fix.** Each session's latest report is dropped last, and then gives an error: see [the design](../last-report.md).

**Test.** `tests/cases/reports/large_report_evicts_last_report.sh`.
