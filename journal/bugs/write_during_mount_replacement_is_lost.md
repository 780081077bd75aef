# A write during the replacement of a mount is lost

**Found by** the tester of files (a model), on d55b0bcb.

**Symptom.** `makedirs`, `write` and `fsync` succeeded in the bare mount point, and the new mount hid 38 and 70 files in 8 crashes.

**Cause.** The supervisor removed the dead mount before the successor mounted again.

**Fix.** The mount stays, and calls wait for the successor.

**Test.** `tests/cases/takeover/write_during_mount_replacement_is_lost.sh`.
