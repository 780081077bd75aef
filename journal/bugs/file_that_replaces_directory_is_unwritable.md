# File that replaces directory is unwritable

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** For a second, the open fails with `EISDIR`.

**Cause.** The kernel [caches the entry of a directory](file_that_replaces_directory_is_unreadable.md), and sends no request
for this open.

**Fix.** None.

**Test.** `tests/cases/file_reads/file_that_replaces_directory_is_unwritable.sh`, an expected failure.
