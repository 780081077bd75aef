# Stop at lease expiry blocks node

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** A `stop_for` during the expiry of earlier leases, or beside ranks in state D, stalled the node's controller for 200 ms a rank.

**Cause.** The expiry thread waited for a process's state lock while it held the controller's mutex, and a stop took them in the other order.

**Fix.** The expiry thread only tries the lock, and returns at its next poll.

**Test.** `tests/cases/leases/stop_at_lease_expiry_blocks_node.sh`, `tests/cases/leases/hung_ranks_delay_lease_of_healthy_rank.sh`.
