# Timed out mount write corrupts later replacement

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** After a pause of the front end, the rest of a timed-out 1 MB write on the mount landed in a later replacement.

**Cause.** The mount's writer sent its next part after the call was abandoned.

**Fix.** Every part has [the call's expiry](../write-expiry.md), which `GroupManager` checks for all writers.

**Test.** `tests/cases/late_writes/timed_out_mount_write_corrupts_later_replacement.sh`.
