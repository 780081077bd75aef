# Reopened upload is refused

**Found by** a developer (a model), on ac358eb.

**Symptom.** An open of `/dev/stdout` for a new file of `upload/` failed with `EACCES`.

**Cause.** The comparison with the pinned file needed a version, which such a file lacks.

**Fix.** Two files without a version are not compared.

**Test.** `tests/cases/file_writes/reopened_upload_is_refused.sh`.
