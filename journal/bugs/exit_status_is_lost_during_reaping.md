# Exit status is lost during reaping

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** 1-7 of 100 exits had no status on Linux 7.3.

**Cause.** While the parent reaps a process, neither `stat` nor the pidfd has its status.

**Fix.** The node server asks the pidfd again, for up to 100 ms.

**Test.** `tests/cases/first_failure/exit_status_is_lost_during_reaping.sh`.
