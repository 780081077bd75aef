# Copy to shared file system

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Healthy nodes failed with `ENOENT`.

**Cause:** Another node replaced the target while its attributes were read.

**Fix:** The node looks the target up again after `ENOENT` or `ESTALE`.

**Test:** `tests/cases/file_writes/copy_to_shared_file_system.sh`
