# Paused machine awaited three times

**Found by** a run of 160,000 nodes on 33 machines, on d55b0bcb.

**Symptom.** A paused machine cost three reads of 4.5-4.8 s.

**Cause.** The backoff of hedges made the bypass take seconds to reach the nodes, and each node's 4 s of lateness
started only then.

**Fix.** Below a relay that has sent nothing for 1 s, hedges skip the backoff, and the relay's time counts for its
nodes. See [shared-machines.md](../shared-machines.md).

**Test.** `PausedMachineIsAwaitedOnce`, `NodeThatRunsOnAPausedMachineContributes`
