# Writev with literal gives short group write

**Found by** an independent tester (a model), on fefe657.

**Symptom.** A partial group `writev` with a string literal as one segment returned a short count.

**Cause.** The literal is in the mapping of the executable, so the call was not written as a whole.

**Fix.** A file that the process has mapped as code counts as ordinary memory. Its truncation would end the process anyway.

**Test.** `tests/cases/file_writes/writev_with_literal_gives_short_group_write.sh`.
