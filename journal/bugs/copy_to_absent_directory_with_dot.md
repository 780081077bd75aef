# Copy to absent directory with dot

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Every node got such a file.

**Cause:** Only a trailing slash was tested.

**Fix:** `/.` counts too.

**Test:** `tests/cases/file_writes/copy_to_absent_directory_with_dot.sh`
