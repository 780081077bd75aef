# Slow fsync delays no read

**Found by:** a model that read the change f1ec006.

**Symptom:** `tgfs remove` on a slow disk blocked every client.

**Cause:** It saved the roster on the event loop.

**Fix:** The save runs on a worker thread, and the reply waits at most 2 s for it.

**Test:** `tests/cases/roster/slow_fsync_delays_no_read.sh`
