# Pwrite at partial size overwrites member

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A `pwrite` at the size from an `fstat` that the largest member missed overwrote that member.

**Cause.** Only `write` and `ftruncate` read the sizes again.

**Fix.** So does a `pwrite` at that size.

**Test.** `tests/cases/file_writes/pwrite_at_partial_size_overwrites_member.sh`.
