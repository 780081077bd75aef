# Copy from flock descriptor empties members

**Found by** an independent tester (a model), on 44a8199.

**Symptom.** `flock MEMBER sh -c 'cat <&3 > GROUP'` empties the members.

**Cause.** The descriptor of a running `flock` does not count as a source, so that `>` works below it.

**Fix.** None was attempted.

**Test.** `tests/cases/file_writes/copy_from_flock_descriptor_empties_members.sh`, an expected failure.
