# Copy between cloned nodes is refused

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** `cp` of a recently changed file between two nodes with one image failed with `EBUSY`.

**Cause:** Overlay and ZFS counted as shared file systems, and clones have equal inode numbers.

**Fix:** The mount table tells them from file systems that several hosts mount.

**Test:** `tests/cases/file_writes/copy_between_cloned_nodes_is_refused.sh`
