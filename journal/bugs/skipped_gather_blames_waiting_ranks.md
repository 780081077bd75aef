# Skipped gather blames waiting ranks

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** If a rank skipped `MPI_Gather`, the suspects were the ranks that waited for it.

**Cause.** They are a minority in another collective, and only `MPI_Reduce` showed whom it awaited.

**Fix.** Gathers show that too. If the root and other ranks remain in the call, the awaited ranks replace them.

**Test.** `tests/cases/verdict_evidence/skipped_gather_blames_waiting_ranks.sh`.
