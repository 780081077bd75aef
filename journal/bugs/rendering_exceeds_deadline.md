# Rendering exceeds deadline

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With one stuck rank and 512,000 distinct stacks, a read is about 0.4 s late.

**Cause.** Rendering has no share of the timeout.

**Fix.** None. Not attempted: the nodes get their deadline before the size of the result is known.

**Test.** `tests/cases/deadlines/rendering_exceeds_deadline.sh`, an expected failure.
