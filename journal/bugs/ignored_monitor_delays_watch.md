# Ignored monitor delays watch

**Found by** an independent tester (a model), on 3dfa1a4.

**Symptom.** A monitor that the verdict ignores delayed the report of `watch`.

**Cause.** Since 3dfa1a4, each restart of the comparison of its memory restarted the time.

**Fix.** Only commands that a rank may await count.

**Test.** `tests/cases/missed_hangs/ignored_monitor_delays_watch.sh`.
