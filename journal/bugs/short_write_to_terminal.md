# Short write to terminal

**Found by** an independent tester (a model), on fefe657.

**Symptom.** Without perf events, a read shortened a `write` of 3,000 bytes to a pseudoterminal.

**Cause.** Linux checks for a signal after each 2 KiB of such a write. Only pipes and sockets counted as channels.

**Fix.** Writes of over 2 KiB count as a possible transfer beside a terminal that was written recently. That alone cost
the stack of an Open MPI rank that broadcasts over TCP, so a process whose TCP traffic can account for the bytes is exempt. Its
writes can still be short, as can one large write among many small ones: /proc has no count for each descriptor.

**Test.** `tests/e2e/safety/test_interrupted_calls.py`.
