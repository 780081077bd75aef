# Write outlives timer of faster client

**Found by** the simulator, after a new tree plan had changed its random draws.

**Symptom.** A part of a write started 0.5 ms after its client had timed out, and followed a later write.

**Cause.** The client converted a call's start with a margin for drift, but the front end added the timeout without one.

**Fix.** `compute_call_expiry` deducts 0.1% of the timeout.

**Test.** `CallExpiryTest`, and `LateWriteTest.NoPartFollowsALaterWriteThroughAnotherNode`.
