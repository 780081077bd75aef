# Copy to named group ignores quorum

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** With a dead node, `cp` to a named group with a `quorum` updated no member. 5760c04 updated the others.

**Cause.** The check that no member is the source of the copy took the dead node's error for a refusal.

**Fix.** The check omits the nodes that missed the open, which no truncation can reach.

**Test.** `tests/cases/file_writes/copy_to_named_group_ignores_quorum.sh`.
