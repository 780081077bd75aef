# Refused remove gives up node

**Found by** an independent tester (a model), on fefe657.

**Symptom.** After a refused `tgfs remove` and the loss of the roster, `down` gave up an unreachable host, whose rank stayed
stopped.

**Cause.** The list of removed nodes is saved before the request, and only the roster showed that the node was not removed.

**Fix.** A refusal restores the list.

**Test.** `tests/cases/recovery/refused_remove_gives_up_node.sh`.
