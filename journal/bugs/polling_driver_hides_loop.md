# Polling driver hides loop

**Found by** an independent tester (a model), on e07e751.

**Symptom.** An endless loop below a driver that polls for its exit was `undetermined`.

**Cause.** Since fd33c85 every driver counted.

**Fix.** A driver counts only if it has its own pipe to the rank, or has been runnable for most of its life.

**Test.** `tests/cases/missed_hangs/polling_driver_hides_loop.sh`.
