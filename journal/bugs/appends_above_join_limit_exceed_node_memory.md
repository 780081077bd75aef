# Appends above join limit exceed node memory

**Found by** an independent tester (a model), on e07e751.

**Symptom.** 32 concurrent appends of 16.25 MiB took a node server to over 500 MiB.

**Cause.** The front end started to join the parts in the middle of a call, so a buffer outgrew its reservation.

**Fix.** It decides once for each call.

**Test.** `tests/cases/file_writes/appends_above_join_limit_exceed_node_memory.sh`.
