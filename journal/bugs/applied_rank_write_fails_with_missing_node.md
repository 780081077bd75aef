# Applied rank write fails with missing node

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** While any node was down, a signal to one PyTorch rank's `ctl` was applied and failed with `EIO`, so a retry delivered it twice.

**Cause.** The open's undecided claim made every report partial, which was known before the write.

**Fix.** A write to one such file is refused with `EHOSTUNREACH` before it is sent. The message names `@RANK`, which has a report.

**Test.** `tests/cases/late_writes/applied_rank_write_fails_with_missing_node.sh`.
