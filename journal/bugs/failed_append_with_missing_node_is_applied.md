# Failed append with missing node is applied

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** With one node down, `>> GROUP` failed and was applied, so a retry left the line twice.

**Cause.** The first write to a partial group reached the others by contract.

**Fix.** Without a quorum, an append that is known to fail is refused with `EHOSTUNREACH`.

**Test.** `tests/cases/late_writes/failed_append_with_missing_node_is_applied.sh`.
