# Untraceable group write is short

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** Under Yama, a large group write that fails on one member returns a short count.

**Cause.** The kernel splits the call, and the front end may not read its rest from the caller's memory.

**Fix.** None.

**Test.** `tests/cases/file_writes/untraceable_group_write_is_short.sh`, an expected failure.
