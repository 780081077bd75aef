# Report number is reused after timeout

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** A complete write got the number of an earlier unknown report, which `results/` then returned for it.

**Cause.** Unknown reports were numbered by the clock, ahead of the operations.

**Fix.** They take their numbers from the same counter.

**Test.** `tests/cases/reports/report_number_is_reused_after_timeout.sh`.
