# Short packet gap loses node

**Found by** the tester of absent members (a model), on d55b0bcb.

**Symptom.** A read with `timeout=30s` gave a node up after 1 s without packets.

**Cause.** The wait for a silent host was 875 ms for each `timeout` above 1.1 s.

**Fix.** It grows by a fifth of the `timeout` beyond 5 s, up to 10 s.

**Test.** `cases/absent_members/short_packet_gap_loses_node.sh`, `LongTimeoutAwaitsASilentNodeOnce`
