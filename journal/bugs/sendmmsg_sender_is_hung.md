# Sendmmsg sender is hung

**Found by** an independent tester (a model), on 3dfa1a4.

**Symptom.** A loop that only calls `sendmmsg` on a socket without counters is `hung`.

**Cause.** One round has breakpoints for three functions, which are the other calls that send.

**Fix.** None was attempted. A fourth would delay the proof of each MPICH rank's loop by another iteration. The test is
an expected failure.

**Test.** `tests/cases/false_hung/sendmmsg_sender_is_hung.sh`.
