# Copy of read only files to shared directory fails

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** `tgfs cp -r` of read-only files to a new shared directory failed on some nodes.

**Cause.** They took another member's copy for a file without write permission.

**Fix.** Only a file that existed at the open is checked.

**Test.** `tests/cases/name_changes/copy_of_read_only_files_to_shared_directory_fails.sh`.
