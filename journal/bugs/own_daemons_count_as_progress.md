# Own daemons count as progress

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** After `tgfs up` in a task's shell, a hung job was `progressing` in the daemons' event loop.

**Cause.** The daemons are orphans with the task's variables.

**Fix.** The processes of tgfs are no orphans of a rank.

**Test.** `tests/cases/missed_hangs/own_daemons_count_as_progress.sh`.
