# One split write splits all later writes

**Found by** an independent tester (a model), on e07e751.

**Symptom.** After one write that stayed split, later appends of the descriptor interleaved.

**Cause.** Each contiguous request counted as a possible later part of that call.

**Fix.** A request with another system call or other arguments starts a new call.

**Test.** `tests/cases/file_writes/one_split_write_splits_all_later_writes.sh`.
