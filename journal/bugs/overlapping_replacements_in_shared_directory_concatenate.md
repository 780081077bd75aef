# Overlapping replacements in shared directory concatenate

**Found by** a tester of the fixes (a model), on e9b6406a.

**Symptom.** Two `O_TRUNC` descriptors of a new file, through two nodes of a shared directory, left both contents.

**Cause.** The second node took the first one's commit for a job's append.

**Fix.** The front end sends the digests of other descriptors' first writes, by which a node recognizes a rewrite. See [staged
writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/overlapping_replacements_in_shared_directory_concatenate.sh`.
