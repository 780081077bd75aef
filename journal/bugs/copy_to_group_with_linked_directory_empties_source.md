# Copy to group with linked directory empties source

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** `cp` to a group that has one file twice emptied it and the source.

**Cause.** The second member's open committed the first one's empty replacement.

**Fix.** An open commits nothing, and the second commit finds the content in place. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/copy_to_group_with_linked_directory_empties_source.sh`.
