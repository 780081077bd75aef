# Abandoned global read keeps pausing rank

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After Ctrl-C of a read of a global with a long `timeout`, a rank with 48 briefly sleeping threads was paused again
and again.

**Cause.** Since [an earlier fix](python_global_beside_brief_sleeps.md), only the deadline limited the attempts that a wake-up had
ended.

**Fix.** After 4 s, those count toward the limit of 1,000 attempts too. A close still does not cancel the read.

**Test.** `TracerTest.PausesEndBeforeTheDeadlineIfAThreadKeepsWaking`.
