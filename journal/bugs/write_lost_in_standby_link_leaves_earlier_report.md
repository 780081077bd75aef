# Write lost in standby link leaves earlier report

**Found by** a tester of the fixes (a model), after d363fa96.

**Symptom.** A client on a standby's host lost its link between its open and its write, and exited. `results/last` was then its earlier report.

**Cause.** Neither the write nor its unknown report reached the front end.

**Fix.** A remote client's file that has no write yet hides the older reports from the process session's other connections.

**Test.** `tests/cases/reports/write_lost_in_standby_link_leaves_earlier_report.sh`.
