# Recovery of manual front end drops mount

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** A plain `up` removed the dead mount of a manual front end, and mounted nothing.

**Cause.** The mount point came only from the launch plan, which `tgfsd` does not save.

**Fix.** It defaults to the saved `mount_point`.

**Test.** `tests/cases/recovery/recovery_of_manual_front_end_drops_mount.sh`.
