# Guest watch ends at torchrun restart

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** A guest's `watch` exited with 0 while torchrun restarted the ranks.

**Cause.** The credential's `EACCES` counted as no launcher.

**Fix.** It counts as an unreadable launcher, so the status is 1.

**Test.** `tests/cases/first_failure/guest_watch_ends_at_torchrun_restart.sh`.
