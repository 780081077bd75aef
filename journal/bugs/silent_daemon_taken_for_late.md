# Silent daemon taken for late

**Found by** a run of 32,768 nodes with 16 readers, on a2555a5f.

**Symptom.** 32 nodes whose ports a firewall dropped cost three reads of 3-5 s, and became suspect as late.

**Cause.** Probes were shared by host, so each message of another daemon on that host ended the silence.

**Fix.** A link that stays silent although its host has responded gets probes of its own.

**Test.** `ScatteredSilentNodesAreAwaitedOnceUnderContinuousReads`
