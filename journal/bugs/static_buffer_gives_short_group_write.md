# Static buffer gives short group write

**Found by** an independent tester (a model), on f0b00f3.

**Symptom.** A partial group write from a large static array returned a short count.

**Cause.** The array's first page is in the mapping of the executable, so the call was not written as a whole.

**Fix.** As in writev_with_literal_gives_short_group_write.md. Skipping only the first page missed `writev`.

**Test.** `tests/cases/file_writes/static_buffer_gives_short_group_write.sh`.
