# Background monitor hides deadlock

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A deadlock beside `vmstat 1 &` was `progressing`, and `watch` never ended.

**Cause.** Every orphan counted as the rank's work.

**Fix.** An orphan that mostly sleeps never proves progress, and counts only if some rank's wait can be ended from
outside the job. A loop may test a file, so it counts as such a wait.

**Test.** `tests/cases/missed_hangs/background_monitor_hides_deadlock.sh`.
