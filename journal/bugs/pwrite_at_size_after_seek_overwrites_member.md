# Pwrite at size after seek overwrites member

**Found by** an independent tester (a model), on fefe657.

**Symptom.** After a seek, a `pwrite` at the size from `fstat` overwrote the larger members.

**Cause.** That `fstat` gives [the smallest size](sparse_copy_leaves_short_member.md), at which only a `write` was refused.

**Fix.** A `pwrite` there fails with `ESPIPE`.

**Test.** `tests/cases/file_writes/pwrite_at_size_after_seek_overwrites_member.sh`.
