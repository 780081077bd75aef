# Killed down leaves temporary file

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** `shutdown_record.XXXXXX` stays in the session directory.

**Cause.** `write_private_file` uses a random name, and `down` removes only the names that it knows.

**Fix.** None.

**Test.** `tests/cases/recovery/killed_down_leaves_temporary_file.sh`, an expected failure.
