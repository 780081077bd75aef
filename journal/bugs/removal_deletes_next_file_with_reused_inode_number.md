# Removal deletes next file with reused inode number

**Found by** a tester (a model), before a2555a5f.

**Symptom.** Through bindfs, 40 removals deleted 133 files.

**Cause.** The job's next file had the same file handle and inode number.

**Fix.** On FUSE, a lock file that stays until the audit shows that the change is made. See [members that are one
file](../shared-members.md).

**Test.** `tests/cases/name_changes/removal_deletes_next_file_with_reused_inode_number.sh`.
