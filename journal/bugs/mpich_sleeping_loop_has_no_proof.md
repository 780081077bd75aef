# Mpich sleeping loop has no proof

**Found by** the developer (a model), on c4f2f50.

**Symptom.** Under MPICH, four scenarios with a sleeping loop were `undetermined` instead of `hung`.

**Cause.** The proof needs the registers that a call preserves, which only a stop revealed. A sleeping thread is no
longer stopped if that could divert a signal or shorten a transfer. Every MPICH rank handles SIGUSR1 and has a blocking
socket.

**Fix.** If no stop succeeds, a breakpoint after the sleep copies the registers in at least 8 iterations, which must be
equal. Cost: such a proof takes those iterations longer, and meanwhile holds 8 KiB of lockable memory. An exemption for
SIGUSR1 was tried first, and did not help because of the socket.

**Test.** `missing_file`, `polling_ring`, `rare_file_tests`, `read_beside_heartbeat` and `counted_retries` in
`tests/e2e/diagnosis/test_scenarios.py`.
