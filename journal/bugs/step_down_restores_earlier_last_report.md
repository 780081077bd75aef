# Step down restores earlier last report

**Found by** a tester of the fixes (a model), after d363fa96.

**Symptom.** After a cut-off primary had stepped down, `results/last` was the caller's earlier report.

**Cause.** No write waits for the standby's copy of its report.

**Fix.** After a takeover, `results/last` gives `ENODATA` until the process session has written again.

**Test.** `tests/cases/reports/step_down_restores_earlier_last_report.sh`.
