# Complete without node after takeover

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** The successor's results were `complete` without a node that had joined the cut-off primary.

**Cause.** A join waited at most 1 s for the standby.

**Fix.** An admission waits for a quorum, and the daemon tries again without one.

**Test.** `tests/cases/takeover/complete_without_node_after_takeover.sh` and `TakeoverTest.NothingConfirmedIsLost`.
