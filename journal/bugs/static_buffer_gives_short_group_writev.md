# Static buffer gives short group writev

**Found by** an independent tester (a model), on fefe657.

**Symptom.** As in writev_with_literal_gives_short_group_write.md, with a static array after a header.

**Cause.** The same.

**Fix.** The same.

**Test.** `tests/cases/file_writes/static_buffer_gives_short_group_writev.sh`.
