# Datagram sender is stalled

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A rank that sent equal UDP datagrams at 4 MB/s was `stalled`.

**Cause.** Linux counts `send` neither for the process nor for a UDP socket.

**Fix.** The network namespace's count of datagrams makes such a loop `undetermined`. See [the
design](../ambiguous-evidence.md).

**Test.** `tests/cases/verdict_evidence/datagram_sender_is_stalled.sh`.
