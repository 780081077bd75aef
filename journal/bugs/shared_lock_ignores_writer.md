# Shared lock ignores writer

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** A shared lock was granted while the job held an exclusive one, so SQLite read half of a transaction.

**Cause:** The mount asked no node.

**Fix:** The node tests for a conflicting record lock. It does not take the lock, which would let a reader block the
job, so a transaction that starts later is still not excluded.

**Test:** `tests/cases/file_writes/shared_lock_ignores_writer.sh`
