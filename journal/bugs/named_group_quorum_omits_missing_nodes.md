# Named group quorum omits missing nodes

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A write through a named group reached 70% of the nodes despite `quorum=80%`.

**Cause.** The nodes that missed the selection and those that missed the open were counted apart.

**Fix.** The selection's share of nodes is reduced by those that the open has lost.

**Test.** `tests/cases/named_groups/named_group_quorum_omits_missing_nodes.sh`.
