# Spawned workers wait for manager

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `tgfs watch` reported the workers.

**Cause.** The largest group counted as the whole application.

**Fix.** Ranks that wait on an intercommunicator, or beside another group of the same launch, are `undetermined` unless
the suspect is stuck permanently. Cost: a deadlock between such groups is `undetermined`.

**Test.** `tests/cases/false_hung/spawned_workers_wait_for_manager.sh`.
