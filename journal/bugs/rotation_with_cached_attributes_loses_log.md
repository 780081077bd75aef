# Rotation with cached attributes loses log

**Found by** a tester (a model), before a2555a5f.

**Symptom.** Through bindfs with cached attributes, `tgfs mv` renamed the job's next log over the rotated one.

**Cause.** A late member's cached status showed the old file under the old name.

**Fix.** On FUSE, a lock file that stays until the audit shows that the change is made. See [members that are one
file](../shared-members.md).

**Test.** `tests/cases/name_changes/rotation_with_cached_attributes_loses_log.sh`.
