# Copy to new single upload fails

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `cp` to a new file in one node's `upload/` failed with `EACCES`.

**Cause.** `fstat` of a created file asks the node for its version, which an upload does not have.

**Fix.** That `fstat` gives the last known status.

**Test.** `tests/cases/file_writes/copy_to_new_single_upload_fails.sh`.
