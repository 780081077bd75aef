# Stacks stop exhausts descriptors

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** At a hard limit of 1,024 descriptors, `stacks --stop` fails with `EMFILE` for about half of 128 ranks. The release 5760c04 stopped them all.

**Cause.** Each lease keeps three descriptors.

**Fix.** The descriptors of the stops come out of the quarter that `PolledFile` may cache, and the wake-up marks of all processes share one descriptor.

**Test.** `tests/cases/leases/stacks_stop_exhausts_descriptors.sh`.
