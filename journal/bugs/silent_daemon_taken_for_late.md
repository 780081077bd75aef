# Silent daemon taken for late

**Found by** the simulator, in a model of [a run of 32,768 nodes](../largest-target.md) whose own delays probably have another cause.

**Symptom.** Under continuous reads, 16 nodes whose packets a firewall dropped cost a read 2.2-2.5 s instead of 1.1.

**Cause.** Probes were shared by host, so each message of another daemon on that host ended the silence.

**Fix.** A link that stays silent although its host has responded gets probes of its own.

**Test.** `ScatteredSilentNodesAreAwaitedOnceUnderContinuousReads`
