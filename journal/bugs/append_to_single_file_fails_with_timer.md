# Append to single file fails with timer

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** A signal made `fstat` and `lseek` of a single exported file fail with `EINTR`, which no program repeats.

**Cause:** Only a group's size request was uninterruptible.

**Fix:** That of each open file is.

**Test:** `tests/cases/file_writes/append_to_single_file_fails_with_timer.sh`
