# Unchanged rank test depends on other processes

**Found by** `JobTest.OpensAnUnchangedRankWithoutBlocking`, under load, before 5760c04.

**Symptom.** The test failed. Neither its output nor its commit was kept.

**Cause.** Inferred. Until d87c0dd, it waited for two successive scans between which no process of the host had started, which other
tests can prevent. Any user's new process sent an open to a worker thread.

**Fix.** Since d87c0dd, other users' processes do not, and the test's scanner treats every unrelated process as another user's.

**Test.** That test, which now starts such processes and has no retry. On fefe657 it passed 200 of 200 runs on saturated cores.
