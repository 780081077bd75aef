# Copy with read only member

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** With one unwritable member, `cp` left the others with its first 512 KiB.

**Cause:** The check before a truncation covered only missing nodes.

**Fix:** Each member first confirms that it can be written, unless the path has a quorum. This costs one more trip.

**Test:** `tests/cases/file_writes/copy_with_read_only_member.sh`
