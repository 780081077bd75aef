# Timed out command leaves earlier report

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** After `tgfs write` had timed out at a front end that was then replaced, `results/last` was the report of the earlier write.

**Cause.** The unknown report died with the command.

**Fix.** The journal [marks the process session](../last-report.md), and the successor gives `ENODATA`.

**Test.** `tests/cases/reports/timed_out_command_leaves_earlier_report.sh`.
