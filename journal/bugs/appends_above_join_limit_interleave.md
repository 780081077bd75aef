# Appends above join limit interleave

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** An append above 1 MiB for each second of the timeout has another writer's data in it.

**Cause.** The node [joins only that much](large_append_to_slow_storage_fails.md) into one write.

**Fix.** None.

**Test.** `tests/cases/file_writes/appends_above_join_limit_interleave.sh`, an expected failure.
