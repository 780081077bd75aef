# Alias below nodes selects two jobs

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** One `complete` `stop` of `nodes/@all/jobs/ALIAS` reached two jobs.

**Cause.** Only a merged path reported the job that its alias names.

**Fix.** A path below `nodes/` does too.

**Test.** `tests/cases/selection/alias_below_nodes_selects_two_jobs.sh`.
