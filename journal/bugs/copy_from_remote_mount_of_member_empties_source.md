# Copy from remote mount of member empties source

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** `cp` to a group emptied its growing source if that was a network mount of a member's local disk.

**Cause:** Only the member had to be on a shared file system, not the source.

**Fix:** A shared source counts too, unless it is newer than the member.

**Test:** `tests/cases/file_writes/copy_from_remote_mount_of_member_empties_source.sh`
