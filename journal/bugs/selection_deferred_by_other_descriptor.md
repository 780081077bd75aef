# Selection deferred by other descriptor

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** The last close of a writer of `select` lost its error if the process also had the file open for reading.

**Cause:** Each descriptor of the path counted as a duplicate.

**Fix:** Only one with the same access mode counts.

**Test:** `tests/cases/named_groups/selection_deferred_by_other_descriptor.sh`
