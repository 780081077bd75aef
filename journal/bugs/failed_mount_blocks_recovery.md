# Failed mount blocks recovery

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After a recovery with a `--mount` that failed, a plain `up` failed too.

**Cause.** The front end saves its mount point before it mounts, and the next recovery used it.

**Fix.** A failed recovery restores the saved mount point.

**Test.** `tests/cases/recovery/failed_mount_blocks_recovery.sh`.
