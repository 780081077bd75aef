# Rendering exceeds deadline

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With one stuck rank and 512,000 distinct stacks, a read is about 0.4 s late.

**Cause.** Rendering has no share of the timeout.

**Fix.** The front end estimates the time from the count and size of the contents. If that exceeds the margin, it tells
the nodes that have not replied to do so that much earlier, by at most a third of the timeout. Ending the collection
early instead would cost those nodes' healthy ranks. The estimate is fixed, so a front end that lacks CPU time can still
be late.

**Test.** `StuckMemberLeavesTimeToRenderALargeResult`. `tests/cases/deadlines/rendering_exceeds_deadline.sh` passes, but
load can decide it, so it may fail.
