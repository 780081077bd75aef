# Shared lock admits later writer

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** A writer on the node gets an exclusive lock while a reader on the mount has a shared one.

**Cause.** The node server [only tests for a conflicting lock](shared_lock_ignores_writer.md), and holds none.

**Fix.** None.

**Test.** `tests/cases/file_writes/shared_lock_admits_later_writer.sh`, an expected failure.
