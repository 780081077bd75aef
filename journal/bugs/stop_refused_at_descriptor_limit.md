# Stop refused at the descriptor limit

**Found by** a reviewer of the tests (a model), on d3881fd.

**Symptom.** At a hard limit of 1,024 descriptors, after a read of their stacks, `stop` stops 0 to 85 of 256 ranks. The others
fail with `EMFILE`. 5760c04 stopped and resumed them all. `stops_exhaust_descriptors` passed, because it checks only that no rank stays stopped.

**Cause.** The descriptors that the read keeps leave less than the reserve that a stop requires.

**Fix.** Partial. The reserve counts all free descriptors, and a command that fails with `EMFILE` is repeated once after the cached
descriptors of reads are closed. 30 of 30 runs then passed, but on two saturated cores the transient descriptors of concurrent stops
failed 2 of 6. Two admission limits for those stops failed 7 of 10 each, and were reverted.

**Test.** `tests/cases/leases/stop_refused_at_descriptor_limit.sh`.
