# Where inequality with node set

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** `where=node!=sim[0-1]` selected every process.

**Cause.** Only integer fields were checked.

**Fix.** `node` and `state` refuse a set.

**Test.** `tests/cases/selection/where_inequality_with_node_set.sh`.
