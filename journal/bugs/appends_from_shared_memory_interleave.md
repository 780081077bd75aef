# Appends from shared memory interleave

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** An append above 1 MiB from shared memory has another writer's data in it.

**Cause.** The front end [does not join the parts](group_write_from_mapping_is_short.md) of such a call.

**Fix.** None.

**Test.** `tests/cases/file_writes/appends_from_shared_memory_interleave.sh`, an expected failure.
