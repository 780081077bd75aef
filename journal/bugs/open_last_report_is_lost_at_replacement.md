# Open last report is lost at replacement

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** An open and unread `results/last` gave `ESTALE` after a replacement of the front end.

**Cause.** The file did not save which report it was.

**Fix.** Its saved state is the report's number.

**Test.** `tests/cases/reports/open_last_report_is_lost_at_replacement.sh`.
