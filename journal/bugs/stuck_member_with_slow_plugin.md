# Stuck member with slow plugin

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** Beside one stuck rank, the node's other ranks time out if a plug-in needs over about 200 ms for them.

**Cause.** The node maps all members together, and starts only at its deadline.

**Fix.** A second before its deadline, the node maps the members that have finished, and later merges the others' state
into theirs.

**Test.** `tests/cases/deadlines/stuck_member_with_slow_plugin.sh` and `late_member_with_plugin.sh`.
