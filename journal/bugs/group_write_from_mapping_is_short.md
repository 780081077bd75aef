# Group write from mapping is short

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** Such a large group write that fails on one member returns a short count.

**Cause.** The kernel splits the call. The front end writes ahead only for a synchronous write from private anonymous memory,
because [a mapping can be truncated](write_after_truncated_source_mapping_is_dropped.md).

**Fix.** None.

**Test.** `tests/cases/file_writes/group_write_from_mapping_is_short.sh`, an expected failure.
