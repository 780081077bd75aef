# Stuck member with slow plugin

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** Beside one stuck rank, the node's other ranks time out if a plug-in needs over about 200 ms for them.

**Cause.** The node maps all members together, and starts only at its deadline.

**Fix.** None. An earlier deadline would cost every plug-in read its slow members. The node would have to map the
finished members early, and merge the others' state into theirs.

**Test.** `tests/cases/deadlines/stuck_member_with_slow_plugin.sh`, an expected failure.
