# Stacks stop exhausts descriptors

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** At a hard limit of 1,024 descriptors, `stacks --stop` fails with `EMFILE` for about half of 128 ranks. The release 5760c04 stopped them all.

**Cause.** Each lease keeps three descriptors.

**Fix.** None yet. Cached descriptors could be evicted.

**Test.** `tests/cases/leases/stacks_stop_exhausts_descriptors.sh`.
