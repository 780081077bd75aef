# Dask deadlocked task is progressing

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A Dask job whose only task was deadlocked was `progressing`.

**Cause.** Heartbeats change the variables of the event loop in the main thread, and its monitor reads files.

**Fix.** A framework's event loop proves no progress. The thread of the task decides, and without progress there the
verdict is `undetermined`. See [the design](../ambiguous-evidence.md).

**Test.** `tests/cases/verdict_evidence/dask_deadlocked_task_is_progressing.sh`.
