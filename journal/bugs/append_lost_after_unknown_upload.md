# Append lost after unknown upload

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** A complete append went to the inode that an earlier `unknown` upload then replaced.

**Cause:** An upload did not move later opens to its new file.

**Fix:** It uses `PinnedFile::record_replacement`.

**Test:** `tests/cases/file_writes/append_lost_after_unknown_upload.sh`
