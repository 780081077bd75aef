# Profile exceeds node memory

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A profile of 128 ranks with many call paths took the node server beyond 256 MiB.

**Cause.** No budget counted the call trees or their copies.

**Fix.** Both are reserved, and all trees share a third of the budget. Beyond it, time goes to `[omitted frames]`. The
case now peaks at 104 MiB.

**Test.** `tests/cases/overload/profile_exceeds_node_memory.sh`.
