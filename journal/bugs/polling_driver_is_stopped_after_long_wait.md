# Polling driver is stopped after long wait

**Found by** an independent tester (a model), on 9d71a07.

**Symptom.** `stop` reached a polling driver instead of its solver.

**Cause.** [An earlier fix](stop_makes_rank_ambiguous_for_resume.md) took a short wait for an earlier long one with the same registers.

**Fix.** That holds only while the thread is stopped or in `restart_syscall`, and ends once it is seen polling.

**Test.** `tests/cases/leases/polling_driver_is_stopped_after_long_wait.sh`.
