# A successor that hangs in its start is never replaced

**Found by** a review of the code (a model).

**Symptom.** A front end that blocked on its key file kept the session from ever answering.

**Cause.** The supervisor sampled a front end only after its start. A successor also examined the mount point, which blocks while the mount is paused.

**Fix.** A successor's start is killed after 4 s without progress, which doubles up to 64 s. A supervised front end leaves the mount point alone.

**Test.** `tests/cases/takeover/supervisor_outlasts_failed_starts.sh`.
