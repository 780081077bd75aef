# Exited highest rank is complete

**Found by** the tester of the tools (a model), on d55b0bcb.

**Symptom.** Without a job size, `tgfs stacks` was `complete` after the highest rank had died.

**Cause.** Node servers looked for ranks only on request, so they had never seen it.

**Fix.** They scan twice a second. No observer can know of a rank that exited before that.

**Test.** `tests/cases/reports/exited_highest_rank_is_complete.sh`.
