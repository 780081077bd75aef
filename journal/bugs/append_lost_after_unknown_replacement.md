# Append lost after unknown replacement

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The appended line was in no file.

**Cause:** The open pinned the old inode while the replacement still ran.

**Fix:** A replacement moves the opens since its arrival to the new inode, so no open waits behind a hung write.

**Test:** `tests/cases/file_writes/append_lost_after_unknown_replacement.sh`
