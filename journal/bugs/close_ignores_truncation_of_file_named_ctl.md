# Close ignores truncation of file named ctl

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A library's `O_TRUNC` and close of an exported file named `ctl` left its content.

**Cause.** The client decided by the path's suffix.

**Fix.** It uses the traits that the open returns. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/close_ignores_truncation_of_file_named_ctl.sh`.
