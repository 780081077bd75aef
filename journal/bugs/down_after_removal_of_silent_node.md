# Down after removal of silent node

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A removed node server that recovers after `down` keeps running, and its rank stays stopped.

**Cause.** `tgfs/launch/session_stop.cpp` saves the names of removed nodes without their addresses.

**Fix.** `tgfs remove` also saves the address and incarnation of each daemon, and `down` sends it the exit.

**Test.** `tests/cases/recovery/down_after_removal_of_silent_node.sh`.
