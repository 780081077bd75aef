# Stop refused at the descriptor limit

**Found by** a reviewer of the tests (a model), on d3881fd.

**Symptom.** At a hard limit of 1,024 descriptors, after a read of their stacks, `stop` stops 0 to 85 of 256 ranks. The others
fail with `EMFILE`. 5760c04 stopped and resumed them all. `stops_exhaust_descriptors` passed, because it checks only that no rank stays stopped.

**Cause.** The descriptors that the read keeps leave less than the reserve that a stop requires.

**Fix.** The reserve counts all free descriptors. A command that fails with `EMFILE` is repeated after all cached descriptors of
reads are closed. At most 16 such retries run at once, and a failure is final only if no first attempt ran beside it, or after 2
s. A single retry had failed 2 of 6 runs on two saturated cores, and two admission limits that left the polled files open 7 of 10
each.

**Test.** `tests/cases/leases/stop_refused_at_descriptor_limit.sh`.
