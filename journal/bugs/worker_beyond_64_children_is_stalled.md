# Worker beyond 64 children is stalled

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** A rank whose 90th worker computed was `stalled`, so `--exit-on stalled` ended its job.

**Cause.** Only the first 64 descendants were observed.

**Fix.** Those that use a CPU come first. A busy one that cannot be observed makes the verdict `undetermined`.

**Test.** `tests/cases/verdict_evidence/worker_beyond_64_children_is_stalled.sh`.
