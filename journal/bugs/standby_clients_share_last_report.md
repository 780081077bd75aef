# Standby clients share last report

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** On a standby's host, a process session read another's report from `results/last`.

**Cause.** Each forwarded client had the front end's own PID.

**Fix.** Each client sends [the ID of its process session](../last-report.md).

**Test.** `tests/cases/reports/standby_clients_share_last_report.sh`.
