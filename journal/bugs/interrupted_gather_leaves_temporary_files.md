# Interrupted gather leaves temporary files

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** `SIGTERM` left a partial `.tgfs-*` file for each running copy.

**Cause.** Nothing removed them.

**Fix.** A copy has no name until it is whole. Without `O_TMPFILE`, the command removes them at a signal.

**Test.** `tests/cases/name_changes/interrupted_gather_leaves_temporary_files.sh`.
