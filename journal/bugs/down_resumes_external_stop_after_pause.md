# Down resumes external stop after pause

**Found by** an independent tester (a model).

**Symptom.** `down` resumes a rank that another program resumed and stopped while the node server was paused.

**Cause.** After a gap in its observation, the node server assumes that a debugger ran the rank.

**Fix.** None. A debugger that attaches, runs the rank and detaches leaves the same state in /proc, and then the stop is still the
session's. The other assumption would leave that rank stopped without a holder.

**Test.** `tests/cases/leases/down_resumes_external_stop_after_pause.sh`, an expected failure.
