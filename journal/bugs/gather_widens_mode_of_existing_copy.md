# Gather widens mode of existing copy

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** A repeated `--gather` reset a private copy to the source's mode.

**Cause.** The temporary file always got that mode.

**Fix.** It gets the mode of the file that it replaces.

**Test.** `tests/cases/name_changes/gather_widens_mode_of_existing_copy.sh`.
