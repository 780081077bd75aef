# Reopened descriptor reads other file

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** After a rotation, `/dev/stdin` of a descriptor on the mount was the new file.

**Cause:** The open resolved the path again.

**Fix:** A read-only open of a read-only descriptor shares its pinned file. An open for writing still resolves the
path, because it needs its own write state.

reopened_output_truncates_other_file.md has the check for that case.

**Test:** `tests/cases/file_reads/reopened_descriptor_reads_other_file.sh`
